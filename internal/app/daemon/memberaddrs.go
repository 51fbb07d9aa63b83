package daemon

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/network/nodehost"
)

const departurePollPeriod = time.Second

// pushAddrsAfterDepartures keeps FindPeer leading to a live member, until ctx ends. A server holds the addresses
// of the last member that has identified itself, and keeps them for as long as any member is connected.
func pushAddrsAfterDepartures(ctx context.Context, getView func() membership.View, processes []*process) {
	for before := getView(); deadline.Wait(ctx, time.Now().Add(departurePollPeriod)) == nil; {
		view := getView()
		if slices.ContainsFunc(before, func(earlier membership.Heartbeat) bool {
			current, isLive := view.Find(earlier.Address)
			return !isLive || !bytes.Equal(current.PublicKey, earlier.PublicKey)
		}) {
			for _, p := range processes {
				nodehost.PushAddrs(p.host)
			}
		}
		before = view
	}
}
