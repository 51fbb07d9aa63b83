// Package units parses the rates that operators write in settings.
package units

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

var (
	// byteRatePattern excludes "Mb", "mb" and "M", which people use for both bits and bytes.
	byteRatePattern  = regexp.MustCompile(`^([0-9]*\.?[0-9]+) ?((?i:[kmgt]i?)?)(B|bits?|(?:B|b)ps)(?:/s)?$`)
	eventRatePeriods = map[string]time.Duration{"s": time.Second, "min": time.Minute, "h": time.Hour}

	errByteRate  = errors.New("expected bytes per second, or a rate with a unit such as 60MB, 57MiB or 500Mbit")
	errEventRate = errors.New("expected a number per second, or a rate such as 200/s, 600/min or 5000/h")
)

// ByteRate is bytes per second. It is a pflag.Value.
type ByteRate int64

// Set parses an integer, or a number with a unit of bytes or bits.
func (r *ByteRate) Set(text string) error {
	text = strings.TrimSpace(text)
	if rate, err := strconv.ParseInt(text, 0, 64); err == nil {
		*r = ByteRate(rate)
		return nil
	}
	match := byteRatePattern.FindStringSubmatch(text)
	if match == nil {
		return errByteRate
	}
	number, numberErr := strconv.ParseFloat(match[1], 64)
	multiplier, prefixErr := humanize.ParseBytes("1" + match[2] + "B")
	rate := number * float64(multiplier)
	if match[3][0] == 'b' {
		rate /= 8
	}
	if numberErr != nil || prefixErr != nil || rate >= math.MaxInt64 {
		return errByteRate
	}
	if 0 < rate && rate < 1 { // It would round to 0, which is unlimited.
		return errors.New("expected at least 1 byte per second")
	}
	*r = ByteRate(math.Round(rate))
	return nil
}

func (r ByteRate) String() string { return strconv.FormatInt(int64(r), 10) }

// Type names the value in help texts.
func (ByteRate) Type() string { return "rate" }

// EventRate is events per second. It is a pflag.Value.
type EventRate float64

// Set parses a finite number, with an optional period.
func (r *EventRate) Set(text string) error {
	number, periodName, hasPeriod := strings.Cut(text, "/")
	period := time.Second
	if hasPeriod {
		period = eventRatePeriods[strings.TrimSpace(periodName)]
	}
	count, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || period == 0 || math.IsNaN(count) || math.IsInf(count, 0) {
		return errEventRate
	}
	*r = EventRate(count / period.Seconds())
	return nil
}

func (r EventRate) String() string { return strconv.FormatFloat(float64(r), 'g', -1, 64) }

// Type names the value in help texts.
func (EventRate) Type() string { return "rate" }
