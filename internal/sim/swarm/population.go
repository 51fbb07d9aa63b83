package swarm

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"
)

// drawPopulation returns the specs of dialableCount peers and of their share of
// undialable ones. Each share is met to the nearest peer.
func (s *Swarm) drawPopulation(dialableCount int) []PeerSpec {
	population := &s.config.Population
	specs := make([]PeerSpec, int(math.Round(float64(dialableCount)/(1-population.UndialableShare))))
	dialable := specs[:dialableCount]
	for index := range specs {
		if specs[index].Undialable = index >= dialableCount; index < dialableCount {
			specs[index].Class = population.selectClass((float64(index) + 0.5) / float64(dialableCount))
		}
		specs[index].RTT = s.drawRTT(specs[index].Class)
	}
	s.markShare(dialable, population.BatchShare, func(spec *PeerSpec) { spec.Batch = !spec.Class.NeverStores() && spec.Class.RecordTTL == 0 })
	s.markShare(dialable, population.QUICShare, func(spec *PeerSpec) { spec.QUIC = true })
	s.markShare(specs, population.RefusingShare, func(spec *PeerSpec) { spec.Refuses = true })
	s.random.Shuffle(len(specs), func(a, b int) { specs[a], specs[b] = specs[b], specs[a] })
	return specs
}

// selectClass returns the class at a quantile of the dialable peers.
func (p *Population) selectClass(quantile float64) Class {
	for _, class := range p.Classes {
		if quantile -= class.Share; quantile < 0 {
			return class
		}
	}
	return Class{}
}

func (s *Swarm) markShare(specs []PeerSpec, share float64, mark func(*PeerSpec)) {
	for _, index := range s.random.Perm(len(specs))[:int(math.Round(share*float64(len(specs))))] {
		mark(&specs[index])
	}
}

func (s *Swarm) drawRTT(class Class) time.Duration {
	rtt := s.config.Population.RTT
	// The cut-off keeps a peer that counts as live from being too slow for any dial.
	const maxDeviations = 2
	deviations := max(-maxDeviations, min(s.random.NormFloat64(), maxDeviations))
	return time.Duration(float64(rtt.Median) * math.Exp(rtt.Sigma*deviations) * max(1, class.Slowdown))
}

// drawPeriod returns an exponentially distributed wall-clock duration with a mean in simulated time.
func (s *Swarm) drawPeriod(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(s.config.Compress(mean)))
}

// assignIdentities numbers specs from firstIndex, and derives their keys from seed and index.
func assignIdentities(seed uint64, firstIndex PeerIndex, specs []PeerSpec) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range specs {
		specs[index].Index = firstIndex + PeerIndex(index)
		group.Go(func() error { return specs[index].generateIdentity(seed) })
	}
	return group.Wait()
}

// generateIdentity tries keys until the Kademlia ID starts with the class's prefix.
func (p *PeerSpec) generateIdentity(seed uint64) error {
	var state [32]byte
	binary.BigEndian.PutUint64(state[:], seed)
	binary.BigEndian.PutUint64(state[8:], uint64(p.Index))
	copy(state[16:], "peer identity")
	for source := rand.NewChaCha8(state); ; {
		privateKey, publicKey, err := crypto.GenerateEd25519Key(source)
		if err != nil {
			return err
		}
		if p.ID, err = peer.IDFromPublicKey(publicKey); err != nil {
			return err
		}
		if hasPrefix(Locate([]byte(p.ID)), p.Class.Prefix) {
			p.PrivateKey, err = privateKey.Raw()
			return err
		}
	}
}
