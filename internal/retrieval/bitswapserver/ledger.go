package bitswapserver

import (
	"github.com/ipfs/boxo/bitswap/server"
	"github.com/libp2p/go-libp2p/core/peer"
)

// nullScoreLedger scores no peer. The default ledger tags a peer long after
// its last request, and the host does not evict the connection of a tagged peer.
type nullScoreLedger struct{}

func (nullScoreLedger) GetReceipt(peer.ID) *server.Receipt { return &server.Receipt{} }
func (nullScoreLedger) AddToSentBytes(peer.ID, int)        {}
func (nullScoreLedger) AddToReceivedBytes(peer.ID, int)    {}
func (nullScoreLedger) PeerConnected(peer.ID)              {}
func (nullScoreLedger) PeerDisconnected(peer.ID)           {}
func (nullScoreLedger) Start(server.ScorePeerFunc)         {}
func (nullScoreLedger) Stop()                              {}
