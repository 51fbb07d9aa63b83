// Package profiler samples a daemon through its pprof routes, and tells which components use its CPU and what its visits wait for.
package profiler

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	cpuProfileSeconds = 10
	visitSamplePeriod = 5 * time.Second
	// requestTimeout ends a request to a daemon that is paused or cut off.
	requestTimeout = 30 * time.Second
)

// Summary is the samples of a period.
type Summary struct {
	// CPUSeconds is by component.
	CPUSeconds map[string]float64 `json:"cpu_seconds,omitempty"`
	// Visits sums the visits in each state over VisitSampleCount samples.
	Visits           map[string]float64 `json:"visits,omitempty"`
	VisitSampleCount int                `json:"visit_sample_count,omitempty"`
}

func addValues(sums, values map[string]float64) map[string]float64 {
	for name, value := range values {
		if sums == nil {
			sums = make(map[string]float64)
		}
		sums[name] += value
	}
	return sums
}

// Profiler collects the samples of one daemon. The zero value is ready, and safe for concurrent use.
type Profiler struct {
	// PathPrefix, if set, starts the name of a file for each CPU profile.
	PathPrefix string

	mutex   sync.Mutex
	samples []sample
}

type sample struct {
	at time.Time
	Summary
}

// Run samples the daemon at the HOST:PORT api until ctx ends. It skips the times at which the daemon does not answer.
func (p *Profiler) Run(ctx context.Context, api, token string) error {
	routes, startedAt := "http://"+api+"/debug/pprof/", time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for ctx.Err() == nil {
			requestedAt := time.Now()
			data, cpu := fetchProfile(ctx, fmt.Sprint(routes, "profile?seconds=", cpuProfileSeconds), token)
			if cpu == nil {
				_ = scenario.SleepUntil(ctx, time.Now().Add(time.Second)) // The loop ends with ctx.
				continue
			}
			p.addSample(requestedAt.Add(time.Since(requestedAt)/2), Summary{CPUSeconds: sumComponents(cpu)})
			if p.PathPrefix != "" {
				if err := os.WriteFile(fmt.Sprintf("%s-%05.0fs.pprof", p.PathPrefix, requestedAt.Sub(startedAt).Seconds()), data, 0o600); err != nil {
					return err
				}
			}
		}
		return nil
	})
	group.Go(func() error {
		for scenario.SleepUntil(ctx, time.Now().Add(visitSamplePeriod)) == nil {
			if _, goroutines := fetchProfile(ctx, routes+"goroutine", token); goroutines != nil {
				p.addSample(time.Now(), Summary{Visits: countVisits(goroutines), VisitSampleCount: 1})
			}
		}
		return nil
	})
	return group.Wait()
}

func (p *Profiler) addSample(at time.Time, summary Summary) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.samples = append(p.samples, sample{at, summary})
}

// AddTo adds the samples from start to end to summary.
func (p *Profiler) AddTo(summary *Summary, start, end time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.samples {
		if !s.at.Before(start) && s.at.Before(end) {
			summary.CPUSeconds, summary.Visits = addValues(summary.CPUSeconds, s.CPUSeconds), addValues(summary.Visits, s.Visits)
			summary.VisitSampleCount += s.VisitSampleCount
		}
	}
}

// fetchProfile returns a profile as it was sent and parsed. Both are nil after any failure.
func fetchProfile(ctx context.Context, url, token string) ([]byte, *profile.Profile) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil
	}
	defer response.Body.Close()
	var data bytes.Buffer
	parsed, err := profile.Parse(io.TeeReader(response.Body, &data))
	if err != nil {
		return nil, nil
	}
	return data.Bytes(), parsed
}
