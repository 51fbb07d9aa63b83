package interop

import (
	"cmp"
	"crypto/rand"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/config"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	oldKuboBinary = flag.String("old-kubo", "", "path of a Kubo 0.11 to 0.22 binary, which then runs a third of the servers")
	clientCount   = flag.Int("clients", 8, "number of fresh clients that fetch a block under churn")
	serverCount   = flag.Int("servers", 9, "number of Kubo servers under churn")
	fetchLimit    = flag.Duration("fetch-limit", 30*time.Second, "time within which a client must fetch its block; Kubo retries a failed lookup after 1m")
)

// churnInterval is the sweep interval of the providers under churn, which then visit a restarted server after some minutes.
const churnInterval = 2 * time.Hour

// kuboSwarm is Kubo DHT servers that restart and are replaced. The first one stays, as the bootstrap peer.
type kuboSwarm struct {
	t       *testing.T
	servers []*kuboNode
	// addrs has the multiaddr of each server.
	addrs []string
}

func startKuboSwarm(t *testing.T) *kuboSwarm {
	s := &kuboSwarm{t: t}
	for index := range *serverCount {
		s.servers, s.addrs = append(s.servers, s.createServer(index)), append(s.addrs, "")
		s.startServer(index)
	}
	return s
}

func (s *kuboSwarm) createServer(index int) *kuboNode {
	if *oldKuboBinary == "" || index%3 != 2 {
		return newKuboNode(s.t, stockBinary)
	}
	server := &kuboNode{t: s.t, binary: *oldKuboBinary, repoPath: s.t.TempDir()}
	server.run("init", "--empty-repo", "--profile=test")
	require.NoError(s.t, server.id.UnmarshalText([]byte(server.run("config", "Identity.PeerID"))))
	return server
}

// startServer connects the server to all others, and keeps its port for a restart.
func (s *kuboSwarm) startServer(index int) {
	// The default routing of an old Kubo also queries public HTTP routers.
	server := s.servers[index].start("--routing=dhtserver")
	s.addrs[index] = server.getAddr()
	listenAddr, _, _ := strings.Cut(s.addrs[index], "/p2p/")
	server.run("config", "--json", "Addresses.Swarm", fmt.Sprintf("[%q]", listenAddr))
	if len(s.addrs) > 1 {
		server.run(slices.Concat([]string{"swarm", "connect"}, s.addrs[:index], s.addrs[index+1:])...)
	}
}

// applyChurn restarts one server, which keeps its records and loses all addresses. Every fourth step replaces it instead.
func (s *kuboSwarm) applyChurn(step int) {
	index := 1 + step%(len(s.servers)-1)
	s.servers[index].daemon.stop(s.t)
	if step%4 == 3 {
		s.servers[index] = s.createServer(index)
	}
	s.startServer(index)
}

// waitForRecords waits until the key's closest servers name provider.
func (s *kuboSwarm) waitForRecords(provider peer.ID, keys []cid.Cid) {
	var readers []*recordReader
	for _, addr := range s.addrs {
		readers = append(readers, newRecordReader(s.t, addr, lanProtocol))
	}
	waitUntil(s.t, func(c *assert.CollectT) {
		recordCount := 0
		for _, reader := range readers {
			recordCount += reader.countRecords(c, provider, keys...)
		}
		require.GreaterOrEqual(c, recordCount, len(keys)*min(bucketSize, len(readers)))
	})
}

// requireFetches lets a fresh stock client fetch each of keys, with a step of churn before every second one. At most 1% may fail.
func (s *kuboSwarm) requireFetches(keys []cid.Cid, blocks []string, clientEnv ...string) {
	var durations []time.Duration
	failureCount := 0
	for index, key := range keys {
		if index%2 == 0 {
			s.applyChurn(index / 2)
		}
		client := newKuboNode(s.t, stockBinary)
		client.extraEnv = clientEnv
		client.start("--routing=dhtclient").run(append([]string{"swarm", "connect"}, s.addrs...)...)
		waitUntil(s.t, func(c *assert.CollectT) {
			table := runCommand(c, client.newCommand("stats", "dht", "lan"), "")
			require.GreaterOrEqual(c, strings.Count(table, "12D3Koo"), min(bucketSize, len(s.servers)))
		})
		start := time.Now()
		output, err := client.newCommand("block", "get", "--timeout="+fetchLimit.String(), key.String()).CombinedOutput()
		if err != nil || string(output) != blocks[index] {
			failureCount++
			s.t.Logf("client %d failed: %v: %s", index, err, output)
		} else {
			durations = append(durations, time.Since(start))
		}
		client.daemon.kill()
	}
	require.NotEmpty(s.t, durations)
	slices.Sort(durations)
	s.t.Logf("%d of %d clients fetched within %v, median %v, maximum %v; %d servers, old binary: %s",
		len(durations), len(keys), *fetchLimit, durations[len(durations)/2], slices.Max(durations), len(s.servers), cmp.Or(*oldKuboBinary, "none"))
	require.LessOrEqual(s.t, failureCount, len(keys)/100)
}

func generateBlocks(t *testing.T) (keys []cid.Cid, blocks []string) {
	for range *clientCount {
		block := rand.Text()
		hash, err := multihash.Sum([]byte(block), multihash.SHA2_256, -1)
		require.NoError(t, err)
		keys, blocks = append(keys, cid.NewCidV1(cid.Raw, hash)), append(blocks, block)
	}
	return keys, blocks
}

// startTLSGateway serves blocks over HTTP/2, and returns its multiaddr and the variable that makes a process trust it.
func startTLSGateway(t *testing.T, keys []cid.Cid, blocks []string) (addr, trustEnv string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		name := strings.TrimPrefix(r.URL.Path, "/ipfs/")
		if index := slices.IndexFunc(keys, func(key cid.Cid) bool { return key.String() == name }); index >= 0 {
			fmt.Fprint(w, blocks[index])
		} else if name != "bafkqaaa" {
			http.NotFound(w, r)
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	certificatePath := filepath.Join(t.TempDir(), "gateway.pem")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/tls/http", server.Listener.Addr().(*net.TCPAddr).Port), "SSL_CERT_FILE=" + certificatePath
}

func TestFreshClientsFetchFromGatewayUnderChurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("SSL_CERT_FILE applies only on Linux")
	}
	t.Parallel()
	swarm := startKuboSwarm(t)
	keys, blocks := generateBlocks(t)
	gatewayAddr, trustEnv := startTLSGateway(t, keys, blocks)
	command := newCommand(t.Context(), daemonBinary, "serve", "--data-dir", t.TempDir(), "--api", "127.0.0.1:0", "--listen", loopbackAddr,
		"--bootstrap", swarm.addrs[0], "--protocol", string(lanProtocol), "--interval", churnInterval.String(), "--announce-addr", gatewayAddr)
	command.Env = append(command.Env, trustEnv)
	_, ready := startProcess(t, command, `keysweep ready api=(\S+) peer=(\S+) `)
	daemon := &daemonNode{t: t, api: ready[0]}
	require.NoError(t, daemon.id.UnmarshalText([]byte(ready[1])))
	daemon.provideKeys(keys...)
	swarm.waitForRecords(daemon.id, keys)

	swarm.requireFetches(keys, blocks, trustEnv)
	t.Log(runCommand(t, newCommand(t.Context(), daemonBinary, "stats", "--api", daemon.api), ""))
	verify := newCommand(t.Context(), daemonBinary, "verify", "--fetch", "--api", daemon.api, keys[0].String())
	verify.Env = append(verify.Env, trustEnv)
	steps, _ := verify.CombinedOutput() // A replaced server may not have its records yet.
	require.Regexp(t, `fetched +yes +`+gatewayAddr+`.*\n +fetched +yes +bitswap`, string(steps))
}

func TestFreshClientsFetchFromPluginUnderChurn(t *testing.T) {
	t.Parallel()
	swarm := startKuboSwarm(t)
	keys, blocks := generateBlocks(t)
	publisher := newKuboNode(t, pluginBinary)
	publisher.editConfig(func(c *config.Config) { c.Provide.DHT.Interval = config.NewOptionalDuration(churnInterval) })
	// A DHT client is in no routing table, so only a provider record leads to it.
	publisher.start("--routing=dhtclient").connectTo(swarm.addrs[0])
	publisher.runWithInput(strings.Join(blocks, ""), "add", "-Q", "--cid-version=1", fmt.Sprint("--chunker=size-", chunkSize))
	swarm.waitForRecords(publisher.id, keys)

	swarm.requireFetches(keys, blocks)
}
