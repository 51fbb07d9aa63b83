package units

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	countPattern     = regexp.MustCompile(`^([0-9]*\.?[0-9]+)([kMG]?)$`)
	countMultipliers = map[string]float64{"": 1, "k": 1e3, "M": 1e6, "G": 1e9}
)

// maxCount keeps counts exact in a float64.
const maxCount = 1e15

// Count is a positive integer. It is a pflag.Value.
type Count int64

// Set parses a number with an optional suffix k, M or G.
func (c *Count) Set(text string) error {
	if match := countPattern.FindStringSubmatch(strings.TrimSpace(text)); match != nil {
		number, err := strconv.ParseFloat(match[1], 64)
		count := math.Round(number * countMultipliers[match[2]])
		if err == nil && 1 <= count && count <= maxCount && (match[2] != "" || count == number) {
			*c = Count(count)
			return nil
		}
	}
	return errors.New("expected a whole number from 1 to 10^15, such as 5000, 60k, 900M or 12.6G")
}

func (c Count) String() string { return strconv.FormatInt(int64(c), 10) }

// Type names the value in help texts.
func (Count) Type() string { return "count" }

// Share is a share from 0 to 1. It is a pflag.Value.
type Share float64

// Set parses a percentage. It requires the sign, because 0.5 could mean 0.5% or 50%.
func (s *Share) Set(text string) error {
	number, hasSign := strings.CutSuffix(strings.TrimSpace(text), "%")
	percent, err := strconv.ParseFloat(number, 64)
	if isInRange := 0 <= percent && percent <= 100; err != nil || !isInRange || !hasSign && percent != 0 {
		return errors.New("expected a percentage from 0% to 100%, such as 2.5%")
	}
	*s = Share(percent / 100)
	return nil
}

func (s Share) String() string { return strconv.FormatFloat(100*float64(s), 'g', 6, 64) + "%" }

// Type names the value in help texts.
func (Share) Type() string { return "percentage" }
