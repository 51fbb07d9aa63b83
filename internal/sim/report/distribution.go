package report

import (
	"math"
	"slices"
)

// Distribution summarizes a set of values.
type Distribution struct {
	Count  int     `json:"count"`
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`
}

// NewDistribution sorts values and summarizes them.
func NewDistribution(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getQuantile := func(share float64) float64 { return values[int(math.Ceil(share*float64(len(values))))-1] }
	return Distribution{len(values), getQuantile(0.5), getQuantile(0.99), getQuantile(1)}
}
