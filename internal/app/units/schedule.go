package units

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/node"
)

var windowPattern = regexp.MustCompile(`^(\d\d?):([0-5]\d)-(\d\d?):([0-5]\d)=(.+)$`)

// Schedule is the setting of a node.BandwidthSchedule. Each value adds windows, separated by commas.
type Schedule node.BandwidthSchedule

// Set implements pflag.Value.
func (s *Schedule) Set(text string) error {
	for entry := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		match := windowPattern.FindStringSubmatch(strings.TrimSpace(entry))
		if match == nil {
			return fmt.Errorf("%q is no window, expected HH:MM-HH:MM=RATE", entry)
		}
		var rate ByteRate
		if err := rate.Set(match[5]); err != nil {
			return fmt.Errorf("rate of %q: %w", entry, err)
		}
		window := node.BandwidthWindow{Start: parseTimeOfDay(match[1], match[2]), End: parseTimeOfDay(match[3], match[4]), MaxBandwidth: int64(rate)}
		if max(window.Start, window.End) > 24*time.Hour || window.Start == window.End || rate <= 0 {
			return fmt.Errorf("%q must have two different times up to 24:00, and a positive rate", entry)
		}
		*s = append(*s, window)
	}
	return nil
}

// parseTimeOfDay takes the digits that windowPattern has matched.
func parseTimeOfDay(hours, minutes string) time.Duration {
	hourCount, _ := strconv.Atoi(hours)
	minuteCount, _ := strconv.Atoi(minutes)
	return time.Duration(60*hourCount+minuteCount) * time.Minute
}

// Append implements pflag.SliceValue.
func (s *Schedule) Append(text string) error { return s.Set(text) }

// Replace implements pflag.SliceValue.
func (s *Schedule) Replace(entries []string) error {
	*s = nil
	return s.Set(strings.Join(entries, ","))
}

// GetSlice implements pflag.SliceValue.
func (s *Schedule) GetSlice() (entries []string) {
	format := func(timeOfDay time.Duration) string {
		return fmt.Sprintf("%02d:%02d", timeOfDay/time.Hour, timeOfDay%time.Hour/time.Minute)
	}
	for _, window := range *s {
		entries = append(entries, fmt.Sprintf("%s-%s=%d", format(window.Start), format(window.End), window.MaxBandwidth))
	}
	return entries
}

// String implements pflag.Value.
func (s *Schedule) String() string { return strings.Join(s.GetSlice(), ",") }

// Type implements pflag.Value.
func (*Schedule) Type() string { return "windows" }
