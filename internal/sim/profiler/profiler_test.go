package profiler

import (
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"
)

func makeStack(value int64, functions ...string) *profile.Sample {
	stack := &profile.Sample{Value: []int64{value}}
	for _, name := range functions {
		stack.Location = append(stack.Location, &profile.Location{Line: []profile.Line{{Function: &profile.Function{Name: name}}}})
	}
	return stack
}

func TestSamplesAreClassifiedAndSummedByPeriod(t *testing.T) {
	stacks := &profile.Profile{Sample: []*profile.Sample{
		makeStack(2e9, "runtime.gcAssistAlloc", "engine.(*chunkSource).ReadKeys"),
		makeStack(3e9, "internal/storage/keystore.read", "engine.(*chunkSource).ReadKeys", "wire.(*pipeline).writeChunk", visitFunction),
		makeStack(1e9, "main.main"),
	}}
	var p Profiler
	start := time.Now()
	for seconds := range time.Duration(3) {
		p.addSample(start.Add(seconds*time.Second), Summary{CPUSeconds: sumComponents(stacks), Visits: countVisits(stacks), VisitSampleCount: 1})
	}
	var summary Summary
	p.AddTo(&summary, start, start.Add(2*time.Second))
	require.Equal(t, Summary{
		CPUSeconds: map[string]float64{"garbage collection": 4, "scans": 6, "other": 2},
		Visits:     map[string]float64{"the keystore": 6e9}, VisitSampleCount: 2,
	}, summary)
}
