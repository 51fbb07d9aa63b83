package interop

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/stretchr/testify/require"
)

// writeSmallFiles returns a directory with fileCount random files of 1 KiB.
func writeSmallFiles(t testing.TB, fileCount int) string {
	directory, content := t.TempDir(), make([]byte, 1024)
	for index := range fileCount {
		_, err := rand.Read(content)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), content, 0o600))
	}
	return directory
}

// BenchmarkAddSmallFiles alternates between stock Kubo and the plugin. Run it with -benchtime=1x.
func BenchmarkAddSmallFiles(b *testing.B) {
	for range 3 {
		directory := writeSmallFiles(b, 10_000)
		for _, binary := range []string{stockBinary, pluginBinary} {
			b.Run(filepath.Base(binary), func(b *testing.B) {
				node := newKuboNode(b, binary)
				for range bucketSize {
					node.run("bootstrap", "add", formatAddr(startKademlia(b, dht.ModeServer, lanProtocol).Host()))
				}
				node.start()
				for b.Loop() {
					node.run("add", "-Q", "--recursive", directory)
				}
				node.daemon.stop(b)
				usage := node.daemon.command.ProcessState
				b.ReportMetric((usage.UserTime() + usage.SystemTime()).Seconds(), "daemon-cpu-s")
			})
		}
	}
}

// BenchmarkFsyncsPerCall counts, with strace, the syncs of the plugin's files.
// `ipfs block put` calls StartProviding once per block. Run it with -benchtime=1x.
func BenchmarkFsyncsPerCall(b *testing.B) {
	const callCount = 2000
	paths, err := filepath.Glob(filepath.Join(writeSmallFiles(b, callCount), "*"))
	require.NoError(b, err)
	node, tracePath := newKuboNode(b, "strace"), filepath.Join(b.TempDir(), "trace")
	startProcess(b, node.newCommand("-Dfy", "--seccomp-bpf", "--trace=fsync,fdatasync", "-o", tracePath, pluginBinary, "daemon"), "Daemon is ready")
	node.binary = pluginBinary
	countSyncs := func() int {
		trace, err := os.ReadFile(tracePath)
		require.NoError(b, err)
		return strings.Count(string(trace), filepath.Join(node.repoPath, "keysweep"))
	}
	initialCount := countSyncs()
	for b.Loop() {
		node.run(append([]string{"block", "put"}, paths...)...)
	}
	b.ReportMetric(float64(countSyncs()-initialCount), "fsyncs")
	b.ReportMetric(float64(callCount*b.N), "calls")
}
