package sockets_test

import (
	"errors"
	"io"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

var kinds = []swarm.Kind{swarm.KindStock, swarm.KindLightweight}

func getCPUNanoseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkReceive reports the CPU time of a peer and of a sender of pre-encoded frames together.
func BenchmarkReceive(b *testing.B) {
	keys := swarmtest.MakeKeys(500_000)
	for _, kind := range kinds {
		b.Run(string(kind), func(b *testing.B) {
			config := swarmtest.NewConfig(swarm.Population{Peers: 1, Kind: kind})
			config.SampleRate, config.ExpectedKeys, config.LogReceipts = 0.001, int64(len(keys)), true
			target, sender := startSwarm(b, config, 1).Bootstrap()[0], newHost(b)
			frames := encodeRecords(b, sender, keys)
			require.NoError(b, sender.Connect(b.Context(), target))
			startCPU := getCPUNanoseconds(b)
			for b.Loop() {
				stream, err := sender.NewStream(b.Context(), target.ID, swarm.Protocol)
				require.NoError(b, err)
				_, err = stream.Write(frames)
				require.NoError(b, errors.Join(err, stream.CloseWrite()))
				_, err = io.ReadAll(stream)
				require.NoError(b, err)
			}
			b.ReportMetric((getCPUNanoseconds(b)-startCPU)/float64(b.N*len(keys)), "CPU-ns/record")
		})
	}
}

func BenchmarkStart(b *testing.B) {
	const peerCount = 5000
	for _, kind := range kinds {
		b.Run(string(kind), func(b *testing.B) {
			startBytes, startCPU := getLiveBytes(), getCPUNanoseconds(b)
			for b.Loop() {
				startSwarm(b, swarmtest.NewConfig(swarm.Population{Peers: peerCount, Kind: kind}), 1)
			}
			b.ReportMetric((getCPUNanoseconds(b)-startCPU)/1e6/float64(b.N*peerCount), "CPU-ms/peer")
			b.ReportMetric((getLiveBytes()-startBytes)/1024/float64(b.N*peerCount), "KiB/peer")
		})
	}
}
