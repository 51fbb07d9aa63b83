package cli

import (
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

func formatNumber[T int | int64 | uint64 | float64](value T) string {
	return humanize.Comma(int64(value))
}

// formatCount returns count and noun, such as "1 key" or "1,000 keys".
func formatCount[T int | int64 | uint64](count T, noun string) string {
	return formatNumber(count) + " " + english.PluralWord(int(count), noun, "")
}

// formatPercent rounds down, so that only a share of 1 is shown as 100%.
func formatPercent(share float64) string {
	const roundingError = 1e-9
	return strconv.FormatFloat(math.Floor(share*10_000+roundingError)/100, 'f', -1, 64) + "%"
}

func formatSeconds(seconds float64) string {
	const maxSeconds = 1000 * 3600
	if seconds > maxSeconds {
		return "over 1000h"
	}
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

func formatTime(value time.Time) string {
	return value.Local().Format(time.RFC3339) + " (" + humanize.Time(value) + ")"
}

// formatCoverage formats Stats.EstimatedCoverage, which is negative if it is unknown.
func formatCoverage(share float64) string {
	if share < 0 {
		return "unknown"
	}
	return formatPercent(share)
}

// formatSkipped returns the suffix of a result that skipped skippedCount identity CIDs.
func formatSkipped(skippedCount int64) string {
	if skippedCount == 0 {
		return ""
	}
	return "; skipped " + formatCount(skippedCount, "identity CID")
}
