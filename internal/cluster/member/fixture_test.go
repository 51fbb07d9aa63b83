package member_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const (
	lease         = replica.DefaultLease
	bucketLatency = 30 * time.Millisecond
	providerName  = "main"
	providerID    = peer.ID("provider")
	clusterID     = "cluster"
)

var loopbackAddr = multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")

// testCluster runs members in one synctest bubble, on disks and a bucket in memory. They reach no peer.
type testCluster struct {
	t          *testing.T
	objects    buckettest.Memory
	shardCount int
	// adoptedBucket, unless nil, is that of the single node that the provider adopts.
	adoptedBucket bucket.Bucket
	// wrapBucket, unless nil, returns the members' access to objects.
	wrapBucket func(bucket.Bucket) bucket.Bucket

	mutex sync.Mutex
	// members has the last process at each address.
	members map[string]*testMember
	// isCut reports whether the link between two addresses drops all packets.
	isCut       func(from, to string) bool
	connections map[net.Conn][2]string
}

// testMember is one process.
type testMember struct {
	*member.Member
	*member.Gateway
	address string
	disk    *vfs.MemFS
	// diskErr, unless nil, fails each creation of a file or a directory.
	diskErr                atomic.Pointer[error]
	isKilled, isBucketDown atomic.Bool
	// dialCount counts the attempts to reach a peer.
	dialCount atomic.Int64
	// responseDelay is the time.Duration from a request to its response.
	responseDelay atomic.Int64
	listener      *pipeListener
	// stop starts the end of the process.
	stop    func()
	process sync.WaitGroup
}

type pipeListener struct {
	net.Listener
	accepted chan net.Conn
	closed   chan struct{}
	close    func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

// killableWriter drops the log of a process that no longer counts.
type killableWriter struct {
	output   io.Writer
	isKilled *atomic.Bool
}

func (w killableWriter) Write(content []byte) (int, error) {
	if w.isKilled.Load() {
		return len(content), nil
	}
	return w.output.Write(content)
}

// slowConnection delivers nothing until delay after its last write. A delay of each read would make every TLS handshake time out.
type slowConnection struct {
	net.Conn
	delay *atomic.Int64
	// writtenAt is in nanoseconds since the Unix epoch.
	writtenAt atomic.Int64
}

func (c *slowConnection) Write(content []byte) (int, error) {
	c.writtenAt.Store(time.Now().UnixNano())
	return c.Conn.Write(content)
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		time.Sleep(time.Until(time.Unix(0, c.writtenAt.Load()+c.delay.Load())))
	}
	return count, err
}

type offlineNetwork struct{ dialCount *atomic.Int64 }

func (n offlineNetwork) Open(context.Context, peer.AddrInfo, transport.Hooks) (transport.Session, error) {
	n.dialCount.Add(1)
	return nil, errors.New("the network is unreachable")
}
func (offlineNetwork) Retain([]peer.ID)             {}
func (offlineNetwork) Addrs() []multiaddr.Multiaddr { return []multiaddr.Multiaddr{loopbackAddr} }
func (offlineNetwork) Usage() transport.Usage       { return transport.Usage{MaxSessions: 64, DialRate: 200} }
func (offlineNetwork) Close() error                 { return nil }

// startCluster starts a member for each of addresses, and waits until they have settled.
func startCluster(t *testing.T, shardCount int, addresses ...string) *testCluster {
	c := &testCluster{t: t, shardCount: shardCount, members: map[string]*testMember{}, connections: map[net.Conn][2]string{}}
	c.cutLinks(func(string, string) bool { return false })
	t.Cleanup(func() {
		for address := range c.members {
			c.kill(address)
		}
		time.Sleep(time.Hour)
	})
	for _, address := range addresses {
		c.start(address, vfs.NewMem())
	}
	if len(addresses) > 0 {
		c.waitUntilSettled(addresses...)
	}
	return c
}

func newNodeConfig() node.Config {
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap = "/data", []peer.AddrInfo{{ID: "bootstrap", Addrs: []multiaddr.Multiaddr{loopbackAddr}}}
	return config
}

func (c *testCluster) get(address string) *testMember {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.members[address]
}

func (c *testCluster) start(address string, disk *vfs.MemFS) *testMember {
	if previous := c.get(address); previous != nil {
		previous.process.Wait()
	}
	t, closed := c.t, make(chan struct{})
	m := &testMember{address: address, disk: disk, listener: &pipeListener{accepted: make(chan net.Conn), closed: closed, close: sync.OnceFunc(func() { close(closed) })}}
	layout, err := registry.NewLayout(c.shardCount)
	require.NoError(t, err)
	registered, err := registry.Register(t.Context(), &c.objects, []registry.Provider{{
		Name: providerName, PeerID: providerID.String(), Shards: layout, ClusterID: clusterID, IsAdopted: c.adoptedBucket != nil,
	}})
	require.NoError(t, err)
	config, objects := newNodeConfig(), bucket.Bucket(&c.objects)
	if c.wrapBucket != nil {
		objects = c.wrapBucket(objects)
	}
	resources, err := node.NewVirtualResources(config.GetLimits())
	require.NoError(t, err)
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if err := m.diskErr.Load(); err != nil && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpMkdirAll) {
			return *err
		}
		return nil
	}))
	m.Member, err = member.New(member.Config{
		Bucket: buckettest.Link{Target: objects, Intercept: func(_ context.Context, send func() error) error {
			if time.Sleep(bucketLatency); m.isKilled.Load() || m.isBucketDown.Load() {
				return errors.New("the bucket is unreachable")
			}
			return send()
		}},
		Lease: lease, Address: address, Weight: 1, Logger: slog.New(slog.NewTextHandler(killableWriter{t.Output(), &m.isKilled}, nil)).With("self", address),
		Dial: func(ctx context.Context, _, target string) (net.Conn, error) { return c.dial(ctx, m, target) },
		Providers: []member.Provider{{
			Provider: registered[0], AdoptedBucket: c.adoptedBucket, Config: config,
			Options: node.Options{Resources: resources, FS: fs, Virtual: node.VirtualOptions{Self: providerID, Transport: offlineNetwork{&m.dialCount}}},
		}},
	})
	require.NoError(t, err)
	m.Gateway = m.NewGateway(0)
	ctx, cancel := context.WithCancel(context.Background())
	m.process.Go(func() {
		if err := errors.Join(m.Run(ctx, m.listener, func() {}), resources.Close()); !m.isKilled.Load() {
			assert.NoError(t, err, address)
		}
	})
	m.stop = cancel
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[address] = m
	return m
}

// kill ends a member without a further message.
func (c *testCluster) kill(address string) {
	m := c.get(address)
	m.isKilled.Store(true)
	c.closeConnections(func(from, to string) bool { return from == address || to == address })
	m.stop()
}

func (c *testCluster) dial(ctx context.Context, from *testMember, address string) (net.Conn, error) {
	address, _, _ = net.SplitHostPort(address)
	client, server := net.Pipe()
	c.mutex.Lock()
	target, isCut := c.members[address], c.isCut(from.address, address)
	c.connections[client] = [2]string{from.address, address}
	c.mutex.Unlock()
	if isCut {
		select {
		case <-ctx.Done():
		case <-time.After(2 * time.Second):
		}
		return nil, errors.New("dial timeout")
	} else if !from.isKilled.Load() && !target.isKilled.Load() {
		select {
		case target.listener.accepted <- server:
			return &slowConnection{Conn: client, delay: &target.responseDelay}, nil
		case <-target.listener.closed:
		}
	}
	return nil, errors.New("connection refused")
}

func (c *testCluster) cutLinks(isCut func(from, to string) bool) {
	c.mutex.Lock()
	c.isCut = isCut
	c.mutex.Unlock()
	c.closeConnections(isCut)
}

func (c *testCluster) closeConnections(matches func(from, to string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection, ends := range c.connections {
		if matches(ends[0], ends[1]) {
			_ = connection.Close()
			delete(c.connections, connection)
		}
	}
}

// waitForStatus returns the first status of the member at address that satisfies condition, and the time until then.
func (c *testCluster) waitForStatus(address string, condition func(member.ClusterStatus) bool) (member.ClusterStatus, time.Duration) {
	c.t.Helper()
	for startedAt := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		status := c.get(address).GetStatus()
		if condition(status) {
			return status, time.Since(startedAt)
		}
		require.Less(c.t, time.Since(startedAt), 10*time.Minute, "%+v", status)
	}
}

// waitUntilSettled waits until the first of addresses sees only those members, and no shard has to move.
func (c *testCluster) waitUntilSettled(addresses ...string) member.ClusterStatus {
	c.t.Helper()
	status, _ := c.waitForStatus(addresses[0], func(status member.ClusterStatus) bool { return status.Settled && len(status.Members) == len(addresses) })
	return status
}

func findMember(status member.ClusterStatus, address string) member.Status {
	if index := slices.IndexFunc(status.Members, func(other member.Status) bool { return other.Address == address }); index >= 0 {
		return status.Members[index]
	}
	return member.Status{}
}

func newKeys(first, count int) (keys []multihash.Multihash) {
	for number := range count {
		key, _ := multihash.Sum(fmt.Append(nil, first+number), multihash.SHA2_256, -1)
		keys = append(keys, key)
	}
	return keys
}

func (m *testMember) provide(t *testing.T, keys []multihash.Multihash) {
	t.Helper()
	_, err := m.ProvideKeys(t.Context(), keys, node.ProvideOptions{})
	require.NoError(t, err)
}

func (m *testMember) requireKeys(t *testing.T, expected []multihash.Multihash) {
	t.Helper()
	require.ElementsMatch(t, expected, collect(t, m.Keys(t.Context())))
}

func collect[T any](t *testing.T, elements iter.Seq2[T, error]) (collected []T) {
	t.Helper()
	for element, err := range elements {
		require.NoError(t, err)
		collected = append(collected, element)
	}
	return collected
}
