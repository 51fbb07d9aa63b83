package memory

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// dialLog groups a node's attempts into dials. One dial tries each address of a peer at most once, without a pause.
type dialLog struct {
	mutex sync.Mutex
	dials map[peer.ID]dialState
}

type dialState struct {
	addrs        []multiaddr.Multiaddr
	runningCount int
	endedAt      time.Time
}

// startAttempt reports whether an attempt at addr continues the previous dial to id.
func (l *dialLog) startAttempt(id peer.ID, addr multiaddr.Multiaddr) (isFallback bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.dials == nil {
		l.dials = map[peer.ID]dialState{}
	}
	dial := l.dials[id]
	isFallback = (dial.runningCount > 0 || dial.endedAt.Equal(time.Now())) && !multiaddr.Contains(dial.addrs, addr)
	if !isFallback {
		dial.addrs = dial.addrs[:0]
	}
	dial.addrs, dial.runningCount = append(dial.addrs, addr), dial.runningCount+1
	l.dials[id] = dial
	return isFallback
}

func (l *dialLog) endAttempt(id peer.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dial := l.dials[id]
	dial.runningCount, dial.endedAt = dial.runningCount-1, time.Now()
	l.dials[id] = dial
}
