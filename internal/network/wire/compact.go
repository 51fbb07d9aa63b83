package wire

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
)

// A compact record has one address. A peer that keeps addresses per provider gets a full record at the
// start of each window and compact ones after it. journal/design/addresses-once.md has the measurements.

// addrStorage is how a peer keeps the addresses of records.
type addrStorage uint8

const (
	storageUnknown addrStorage = iota
	storagePerProvider
	// storagePerRecord also stands for a peer whose reply showed nothing.
	storagePerRecord
)

const (
	// minStorageTestKeys is the smallest transfer that pays for the test of a peer's addrStorage.
	minStorageTestKeys = 16
	// storageSampleCount is the number of transfers over which fullRecordShare averages.
	storageSampleCount = 1024
)

// perProviderAgents lists the prefixes of identify's agent versions that need no test.
// Old Kubo versions could not pass one, because they ignore a record's addresses.
var perProviderAgents = []string{"kubo/", "go-ipfs/", "js-libp2p/", "helia/"}

// selectCompactAddr returns the shortest of addrs that is enough for a client: a gateway's if
// there is one, and otherwise one of the most public kind.
func selectCompactAddr(addrs []multiaddr.Multiaddr) multiaddr.Multiaddr {
	if gateways := httpaddr.Select(addrs); len(gateways) > 0 {
		addrs = gateways
	}
	return slices.MinFunc(addrs, func(a, b multiaddr.Multiaddr) int {
		// The subtraction wraps around for an address without a scope, which then ranks last.
		return cmp.Or(cmp.Compare(getRecordScope(a)-1, getRecordScope(b)-1), cmp.Compare(len(a.Bytes()), len(b.Bytes())))
	})
}

// listGatewaySubstitutes returns the host's own addresses that a compact record may carry in place of a gateway's. Peers have them
// from identify already. There are none unless identify also names the gateway, because it replaces the addresses at a JS peer.
func (n *Network) listGatewaySubstitutes() []multiaddr.Multiaddr {
	aliases := httpaddr.ListAliases(n.config.AnnounceAddrs)
	if len(aliases) == 0 {
		return nil
	}
	identified := n.host.Addrs()
	if !httpaddr.IncludesAny(identified, aliases) {
		return nil
	}
	return slices.DeleteFunc(selectRecordAddrs(identified, n.policy.getAllowedScopes()), httpaddr.IsHTTP)
}

// selectTemplate returns the template for all but the first record of a window.
func (t *transfer) selectTemplate() *recordTemplate {
	if t.template.compact == t.template {
		return t.template
	}
	if t.profile.addrStorage == storageUnknown {
		t.profile.addrStorage = t.detectAddrStorage()
	}
	if t.profile.addrStorage != storageUnknown {
		t.network.fullRecordShare.addSample(t.profile.addrStorage == storagePerRecord)
	}
	if t.profile.addrStorage == storagePerProvider {
		return t.template.compact
	}
	return t.template
}

// detectAddrStorage sends an unknown implementation a full and a compact record, and asks for
// the compact one. It acknowledges neither, so the transfer sends both again.
func (t *transfer) detectAddrStorage() addrStorage {
	agent := t.conn.GetAgentVersion()
	if slices.ContainsFunc(perProviderAgents, func(prefix string) bool { return strings.HasPrefix(agent, prefix) }) {
		return storagePerProvider
	}
	if t.stockStream == nil {
		// The pipeline reports a failure that persists.
		if t.stockStream, _ = t.openAcceptedStream(); t.stockStream == nil {
			return storageUnknown
		}
	}
	keys, _ := t.source.ReadKeys(t.source.LastAcknowledged(), minStorageTestKeys)
	if len(keys) < minStorageTestKeys {
		return storageUnknown
	}
	if hashed := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !isSHA256Key(key) }); len(hashed) >= 2 {
		keys = hashed
	}
	frames := t.template.compact.appendRecord(t.template.appendRecord(nil, keys[0]), keys[1])
	builder := replyBuilder{self: t.network.host.ID(), policy: t.network.policy}
	// The first query consumes any echoes, which would look like the peer's own record.
	err := t.stockStream.exchangeFrames(append(frames, t.network.selfQuery...), findNode, ignoreField)
	if err == nil {
		err = t.stockStream.exchangeFrames(encodeQuery(getProviders, keys[1]), getProviders, builder.visitField)
	}
	if err != nil {
		t.stockStream.closeWithError(err)
		if t.stockStream = nil; !t.isStreamFailure(err) {
			return storageUnknown
		}
	}
	compactAddr, _ := peer.SplitAddr(t.template.compact.addrs[0])
	omitted := multiaddr.FilterAddrs(t.template.addrs, func(addr multiaddr.Multiaddr) bool {
		withoutID, _ := peer.SplitAddr(addr)
		return !withoutID.Equal(compactAddr)
	})
	// A peer that adds the addresses of identify to each record does not keep a gateway's.
	if gateways := httpaddr.Select(omitted); len(gateways) > 0 && !httpaddr.IsHTTP(compactAddr) {
		omitted = gateways
	}
	if httpaddr.IncludesAny(builder.ProviderAddrs, omitted) {
		return storagePerProvider
	}
	return storagePerRecord
}

// runningShare is the share of recent samples that were true. The zero value is ready, and safe for concurrent use.
type runningShare struct {
	mutex       sync.Mutex
	share       float64
	sampleCount int
}

func (r *runningShare) addSample(isTrue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sampleCount = min(r.sampleCount+1, storageSampleCount)
	if r.share -= r.share / float64(r.sampleCount); isTrue {
		r.share += 1 / float64(r.sampleCount)
	}
}

func (r *runningShare) getShare() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.share
}
