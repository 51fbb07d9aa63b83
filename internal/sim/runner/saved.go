package runner

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// savedRunName is the file of a savedRun. The directories of its nodes are beside it.
const savedRunName = "run.gob"

// savedRun is the end of a run on this machine, from which another can start.
type savedRun struct {
	Seed       uint64
	SampleRate float64
	PeerCount  int
	Traffic    []scenario.Traffic
	Peers      []swarm.SavedPeer
	Nodes      []savedNode
}

type savedNode struct {
	Endpoint node.Endpoint
	Calls    []history.Call
	Receipts []swarm.Receipt
}

// checkSavable returns an error unless savedRun can describe the peers of s, and nodes run on this machine.
func checkSavable(s *scenario.Scenario, options Options) error {
	isLocal := s.Mode == scenario.ModeSockets && len(options.Roles.Swarms) == 0 && len(s.Compare.Set) == 0 && !s.IsCluster()
	losesRecords := slices.ContainsFunc(s.Network.Classes, func(class swarm.Class) bool { return class.NeverStores() || class.LosesRecords || class.RecordTTL > 0 })
	if !isLocal || s.Network.Kind != swarm.KindLightweight || s.Network.BatchShare > 0 || s.Network.QUICShare > 0 || losesRecords {
		return errors.New("saving and resuming need one run without a cluster on this machine's sockets, with lightweight TCP peers that keep their records and speak only the stock protocol")
	}
	return nil
}

// saveRun stops the nodes, whose directories are in directory, and writes the rest of the run there.
func (c *coordinator) saveRun(ctx context.Context, directory string) error {
	stop := node.Fault{Event: scenario.Event{Action: scenario.ActionStop}, Active: true}
	if err := c.forEachNode(func(n *managedNode) error { return n.daemons[0].controller.Apply(ctx, stop) }); err != nil {
		return err
	}
	// The ledgers include the records since the last snapshot.
	observation, err := c.swarm.Observe(ctx)
	if err != nil {
		return err
	}
	saved := savedRun{Seed: c.scenario.Seed, SampleRate: c.swarmConfig.SampleRate, PeerCount: c.series[len(c.series)-1].LivePeers, Traffic: c.scenario.Traffic, Peers: c.swarm.SavePeers()}
	for _, n := range c.managedNodes {
		if err := n.addReceipts(observation.Receipts); err != nil {
			return err
		}
		entry := savedNode{Endpoint: n.daemons[0].endpoint, Calls: n.history.Calls}
		n.oracle.VisitReceipts(func(key []byte, peerIndex int, receivedAt time.Time) {
			entry.Receipts = append(entry.Receipts, swarm.Receipt{Node: n.peerID, Peer: swarm.PeerIndex(peerIndex), Key: key, ReceivedAt: receivedAt})
		})
		saved.Nodes = append(saved.Nodes, entry)
	}
	file, err := os.Create(filepath.Join(directory, savedRunName))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(saved), file.Close())
}

func readSavedRun(directory string) (*savedRun, error) {
	file, err := os.Open(filepath.Join(directory, savedRunName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	saved := new(savedRun)
	return saved, gob.NewDecoder(file).Decode(saved)
}

// copySavedNode copies the directory source to target. Within one file system it links the keystore's tables and fingerprints, which are immutable.
func copySavedNode(target, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, targetPath := filepath.Join(source, name), filepath.Join(target, name)
		isImmutable := slices.Contains([]string{".sst", ".fp"}, filepath.Ext(name))
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(targetPath, 0o700)
		case isImmutable && os.Link(sourcePath, targetPath) == nil:
			return nil
		default:
			return vfs.Copy(vfs.Default, sourcePath, targetPath)
		}
	})
}

// adaptScenario returns s with the seed, the sample, the network size and the streams of the saved run.
func (r *savedRun) adaptScenario(s *scenario.Scenario) (*scenario.Scenario, error) {
	if s.Nodes.Count != len(r.Nodes) {
		return nil, fmt.Errorf("nodes.count is %d, must be %d as in the saved run", s.Nodes.Count, len(r.Nodes))
	}
	adapted := *s
	adapted.Seed, adapted.Oracle.SampleRate, adapted.Network.Peers, adapted.Traffic = r.Seed, r.SampleRate, r.PeerCount, nil
	for _, traffic := range r.Traffic {
		traffic.Start, traffic.Duration = 0, min(traffic.Duration, s.Duration)
		adapted.Traffic = append(adapted.Traffic, traffic)
	}
	for _, traffic := range s.Traffic {
		if !slices.ContainsFunc(r.Traffic, func(saved scenario.Traffic) bool { return saved.Name == traffic.Name }) {
			adapted.Traffic = append(adapted.Traffic, traffic)
		}
	}
	return adapted.Override()
}

// restoreSwarm starts the saved peers with their records.
func (r *savedRun) restoreSwarm(ctx context.Context, env environment) (*swarm.Swarm, error) {
	var records []swarm.SavedRecords
	for _, saved := range r.Nodes {
		keysByPeer := make([][][]byte, len(r.Peers))
		for _, receipt := range saved.Receipts {
			keysByPeer[receipt.Peer] = append(keysByPeer[receipt.Peer], receipt.Key)
		}
		for index, keys := range keysByPeer {
			if !r.Peers[index].IsDeparted {
				records = append(records, swarm.SavedRecords{Peer: swarm.PeerIndex(index), Node: saved.Endpoint.PeerID, Keys: keys})
			}
		}
	}
	return swarm.Restore(ctx, env.swarmConfig, r.Peers, records, env.shards...)
}

// restoreHistory gives a node that has not started the calls and the receipts of its saved run, whose keys are due at once.
func (n *managedNode) restoreHistory(saved savedNode) error {
	n.daemons[0].endpoint, n.peerID, n.oracle.DueBefore = saved.Endpoint, saved.Endpoint.PeerID, time.Now()
	// Receipts come first, because those of removed keys would count toward P3 again.
	err := n.addReceipts(saved.Receipts)
	n.addCalls(saved.Calls)
	n.savedCallCount = len(saved.Calls)
	return err
}
