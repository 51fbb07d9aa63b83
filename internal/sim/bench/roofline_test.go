package bench

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/sim/child"
)

const (
	sinkCommand = "sink"
	kadProtocol = "/ipfs/kad/1.0.0"
)

var sinkOptions = map[string]libp2p.Option{
	"noise": libp2p.ChainOptions(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Security(noise.ID, noise.New)),
	"tls":   libp2p.ChainOptions(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Security(libp2ptls.ID, libp2ptls.New)),
	"quic":  libp2p.ListenAddrStrings("/ip4/127.0.0.1/udp/0/quic-v1"),
}

// runSink serves a peer that discards records and answers FIND_NODE with no peers, until standard input closes.
func runSink(channel string) error {
	h, err := libp2p.New(sinkOptions[channel], libp2p.ResourceManager(&network.NullResourceManager{}))
	if err != nil {
		return err
	}
	h.SetStreamHandler(kadProtocol, func(stream network.Stream) {
		defer stream.Close()
		reader := bufio.NewReaderSize(stream, 64<<10)
		for {
			size, _ := binary.ReadUvarint(reader)
			typeField, err := reader.Peek(2)
			if err != nil {
				return
			}
			if typeField[1] == byte(pb.Message_FIND_NODE) {
				_, _ = stream.Write(append([]byte{2}, typeField...))
			}
			_, _ = reader.Discard(int(size))
		}
	})
	fmt.Printf("%s/p2p/%s\n", h.Addrs()[0], h.ID())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// benchmarkChannels runs operation against a sink process on each secure channel,
// and reports this process's CPU time for each of the unitCount units of one operation.
func benchmarkChannels(b *testing.B, idleTimeout time.Duration, unit string, unitCount int, operation func(*testing.B, *wire.Network, peer.AddrInfo)) {
	for _, channel := range []string{"noise", "tls", "quic"} {
		b.Run(channel, func(b *testing.B) {
			sink, err := child.Start(b.Context(), child.Options{Arguments: []string{sinkCommand, channel}, LogPath: filepath.Join(b.TempDir(), "log")})
			require.NoError(b, err)
			defer sink.Terminate(os.Kill)
			target, err := peer.AddrInfoFromString(sink.ReadyLine)
			require.NoError(b, err)
			sender := newSender(b, *target, idleTimeout)
			start := getOwnCPUTime(b)
			for b.Loop() {
				operation(b, sender, *target)
			}
			b.ReportMetric(float64(getOwnCPUTime(b)-start)/float64(b.N*unitCount), "cpu-ns/"+unit)
		})
	}
}

func newSender(b *testing.B, target peer.AddrInfo, idleTimeout time.Duration) *wire.Network {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(b, err)
	h, err := nodehost.New(nodehost.Config{Identity: identity, ListenAddrs: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")}, MaxConnections: 2})
	require.NoError(b, err)
	sender, err := wire.New(h, wire.Config{
		Protocol: kadProtocol, Bootstrap: func() []peer.AddrInfo { return []peer.AddrInfo{target} },
		MaxConnections: 2, MaxDialRate: 1e6, DialTimeout: time.Minute, RPCTimeout: time.Minute, IdleTimeout: idleTimeout,
	})
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = sender.Close(), h.Close() })
	return sender
}

func getOwnCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// repeatingSource returns the keys of remaining in order, whatever the cursor.
type repeatingSource struct{ remaining [][]byte }

func (s *repeatingSource) ReadKeys(_ []byte, limit int) ([][]byte, error) {
	keys := s.remaining[:min(limit, len(s.remaining))]
	s.remaining = s.remaining[len(keys):]
	return keys, nil
}

func (s *repeatingSource) Acknowledge([]byte, int) {}

var anyKey = keyspace.Prefix{}.FindKey()

// BenchmarkSend measures encoding, multiplexing, encryption and the socket together.
func BenchmarkSend(b *testing.B) {
	keys := slices.Repeat([][]byte{anyKey}, 300_000)
	benchmarkChannels(b, time.Minute, "record", len(keys), func(b *testing.B, sender *wire.Network, target peer.AddrInfo) {
		session, err := sender.Open(b.Context(), target, transport.Hooks{RecordCount: len(keys)})
		require.NoError(b, err)
		defer session.Close()
		require.NoError(b, session.Announce(b.Context(), &repeatingSource{keys}))
	})
}

// BenchmarkVisit measures a dial, identify, one query and the close.
func BenchmarkVisit(b *testing.B) {
	benchmarkChannels(b, 0, "visit", 1, func(b *testing.B, sender *wire.Network, target peer.AddrInfo) {
		for sender.Usage().Connections > 0 {
			time.Sleep(time.Millisecond)
		}
		session, err := sender.Open(b.Context(), target, transport.Hooks{Admitted: func(dialing bool) { require.True(b, dialing) }})
		require.NoError(b, err)
		defer session.Close()
		_, err = session.FindNode(b.Context(), anyKey)
		require.NoError(b, err)
		require.False(b, session.CanRenew())
	})
}

func BenchmarkEncrypt(b *testing.B) {
	block, _ := aes.NewCipher(make([]byte, 16))
	gcm, _ := cipher.NewGCM(block)
	chacha, _ := chacha20poly1305.New(make([]byte, chacha20poly1305.KeySize))
	for name, aead := range map[string]cipher.AEAD{"aes-gcm": gcm, "chacha20-poly1305": chacha} {
		b.Run(name, func(b *testing.B) {
			buffer, nonce := make([]byte, 16<<10, 17<<10), make([]byte, aead.NonceSize())
			b.SetBytes(int64(len(buffer)))
			for b.Loop() {
				aead.Seal(buffer[:0], nonce, buffer, nil)
			}
		})
	}
}

// BenchmarkAssign measures one peer's assignment among 60,000 peers.
func BenchmarkAssign(b *testing.B) {
	var population keyspace.Population
	positions := make([]keyspace.Position, 60_000)
	for index := range positions {
		positions[index] = keyspace.Locate(fmt.Append(nil, index))
		population.Insert(positions[index])
	}
	for index := 0; b.Loop(); index++ {
		population.Assign(positions[index%len(positions)], 21)
	}
}
