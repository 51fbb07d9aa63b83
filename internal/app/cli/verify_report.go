package cli

import (
	"fmt"
	"math"
	"strings"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// maxReportedFailures and maxPrintedFailures bound the keys that a verifyReport lists as JSON and as text.
const (
	maxReportedFailures = 100_000
	maxPrintedFailures  = 10
)

// verifyReport summarizes the verification of a set of keys.
type verifyReport struct {
	Keys     int     `json:"keys"`
	Findable int     `json:"findable"`
	Coverage float64 `json:"coverage"`
	// ConfidenceInterval is the 95% interval of Coverage.
	ConfidenceInterval [2]float64 `json:"confidence_interval"`
	MinHolders         int        `json:"min_holders"`
	MeanHolders        float64    `json:"mean_holders"`
	// MinHoldersWithAddr and MeanHoldersWithAddr count only the holders that return a usable address.
	MinHoldersWithAddr  int     `json:"min_holders_with_addr"`
	MeanHoldersWithAddr float64 `json:"mean_holders_with_addr"`
	// LackingAddrs counts the keys with too few such holders.
	LackingAddrs int `json:"lacking_addrs"`
	// Fetched and NotFetched count the keys whose block every source returned, and the others. Both are 0 without --fetch.
	Fetched    int `json:"fetched"`
	NotFetched int `json:"not_fetched"`
	// Failed counts the keys that failed any check, which Failures lists.
	Failed   int             `json:"failed"`
	Failures []verifyFailure `json:"failures"`
	// Nodes is set if the only argument is a key.
	Nodes []*nodeDiagnosis `json:"nodes,omitempty"`
}

type verifyFailure struct {
	CID string `json:"cid"`
	keyCheck
}

func (r *verifyReport) addResult(key multihash.Multihash, check keyCheck) {
	if r.Keys++; r.Keys == 1 {
		r.MinHolders, r.MinHoldersWithAddr = check.Holders, check.HoldersWithAddr
	}
	r.MinHolders, r.MinHoldersWithAddr = min(r.MinHolders, check.Holders), min(r.MinHoldersWithAddr, check.HoldersWithAddr)
	r.MeanHolders += (float64(check.Holders) - r.MeanHolders) / float64(r.Keys)
	r.MeanHoldersWithAddr += (float64(check.HoldersWithAddr) - r.MeanHoldersWithAddr) / float64(r.Keys)
	if check.Findable {
		r.Findable++
	}
	if check.lacksAddrs() {
		r.LackingAddrs++
	}
	if _, hasFailedFetch := check.findFailedFetch(); hasFailedFetch {
		r.NotFetched++
	} else if len(check.Fetches) > 0 {
		r.Fetched++
	}
	if !check.hasPassed() {
		if r.Failed++; len(r.Failures) < maxReportedFailures {
			r.Failures = append(r.Failures, verifyFailure{keyinput.FormatKey(key), check})
		}
	}
	r.Coverage = float64(r.Findable) / float64(r.Keys)
	r.ConfidenceInterval = [2]float64{computeWilsonBound(r.Findable, r.Keys), 1 - computeWilsonBound(r.Keys-r.Findable, r.Keys)}
}

// computeWilsonBound returns the lower bound of the 95% Wilson score interval of
// a proportion. Unlike the normal approximation, it is informative when every trial succeeds.
func computeWilsonBound(successCount, trialCount int) float64 {
	const z = 1.959964
	if successCount == 0 {
		return 0
	}
	successes, trials := float64(successCount), float64(trialCount)
	return (successes + z*z/2 - z*math.Sqrt(successes*(trials-successes)/trials+z*z/4)) / (trials + z*z)
}

// getVerdict returns nil if every key passed.
func (r *verifyReport) getVerdict() error {
	var causes []string
	addCause := func(keyCount int, cause string) {
		if keyCount > 0 {
			causes = append(causes, formatCount(keyCount, "key")+" "+cause)
		}
	}
	addCause(r.Keys-r.Findable, "not findable")
	addCause(r.LackingAddrs, "with too few addresses")
	addCause(r.NotFetched, "not fetched")
	if len(causes) == 0 {
		return nil
	}
	return newExitError(exitCheckFailed, "%s", strings.Join(causes, ", "))
}

func (r *verifyReport) String() string {
	lines := []string{
		fmt.Sprintf("%s of %s findable: coverage %s (95%% confidence interval %s to %s)",
			formatNumber(r.Findable), formatCount(r.Keys, "key"), formatPercent(r.Coverage),
			formatPercent(r.ConfidenceInterval[0]), formatPercent(r.ConfidenceInterval[1])),
		fmt.Sprintf("holders per key: minimum %d, mean %.1f", r.MinHolders, r.MeanHolders),
		fmt.Sprintf("holders with a usable address: minimum %d, mean %.1f", r.MinHoldersWithAddr, r.MeanHoldersWithAddr),
	}
	if r.Fetched+r.NotFetched > 0 {
		lines = append(lines, fmt.Sprintf("%s of %s fetched from every source", formatNumber(r.Fetched), formatCount(r.Keys, "block")))
	}
	for _, failure := range r.Failures[:min(len(r.Failures), maxPrintedFailures)] {
		lines = append(lines, failure.String())
	}
	if omittedCount := r.Failed - maxPrintedFailures; omittedCount > 0 {
		cause := "not findable"
		if r.Failed > r.Keys-r.Findable {
			cause = "failed"
		}
		lines = append(lines, fmt.Sprintf("%s: %s more (see --json)", cause, formatNumber(omittedCount)))
	}
	for _, node := range r.Nodes {
		lines = append(lines, "", node.String())
	}
	return strings.Join(lines, "\n")
}

// String describes the first check that failed.
func (f verifyFailure) String() string {
	switch result, _ := f.findFailedFetch(); {
	case !f.Findable:
		return fmt.Sprintf("not findable: %s (%d of %d closest peers)", f.CID, f.Holders, f.ClosestPeers)
	case f.lacksAddrs():
		return fmt.Sprintf("too few addresses: %s (%s)", f.CID, f.formatAddrs())
	default:
		return fmt.Sprintf("not fetched: %s (%s: %s)", f.CID, result.Source, result.Error)
	}
}
