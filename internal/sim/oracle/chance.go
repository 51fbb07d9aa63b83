package oracle

import "time"

const (
	// detectionWindowsPerGrace gives two probe periods of 30 minutes at the default grace.
	detectionWindowsPerGrace = 2
	// A node may leave allowedDeficit of a key's closest peers without it, if they have been live for under youngPeerWindows.
	allowedDeficit   = 1
	youngPeerWindows = 8
)

// GetDetectionWindow returns the time that a node may take to notice and repair a change of a key's closest peers.
func GetDetectionWindow(grace time.Duration) time.Duration {
	return grace / detectionWindowsPerGrace
}

// isChance reports whether each of missingPeers entered the key's closest peers
// within the detection window, or is in the allowed deficit.
func (o *Oracle) isChance(now time.Time, key *trackedKey, missingPeers []int) bool {
	window, deficit := GetDetectionWindow(o.grace), 0
	for _, peerIndex := range missingPeers {
		liveSince, isKnown := o.timeline.byIndex[peerIndex].getLiveSince(now)
		isNewcomer := !isKnown || now.Sub(liveSince) <= window
		if isNewcomer || !o.timeline.wasAmongClosestThroughout(peerIndex, &key.target, now.Add(-window), now) {
			continue
		}
		if deficit++; deficit > allowedDeficit || now.Sub(liveSince) > youngPeerWindows*window {
			return false
		}
	}
	return true
}

// isBeyondSmallNetworkMargin reports whether only newcomers of the detection window keep a key from its quorum, and no more
// of them than a full network would absorb. Below ReplicaCount peers a key has less margin, and none up to Quorum.
func (o *Oracle) isBeyondSmallNetworkMargin(now time.Time, holderCount int, missingPeers []int) bool {
	peerCount, newcomerCount := holderCount+len(missingPeers), 0
	for _, peerIndex := range missingPeers {
		if liveSince, isKnown := o.timeline.byIndex[peerIndex].getLiveSince(now); !isKnown || now.Sub(liveSince) <= GetDetectionWindow(o.grace) {
			newcomerCount++
		}
	}
	return holderCount > 0 && len(missingPeers) <= ReplicaCount-Quorum && holderCount+newcomerCount >= min(Quorum, peerCount)
}

// wasAmongClosestThroughout samples wasAmongClosest from start to end.
func (t *Timeline) wasAmongClosestThroughout(peerIndex int, target *kademliaID, start, end time.Time) bool {
	const sampleCount = 60
	for index := range time.Duration(sampleCount) {
		if !t.wasAmongClosest(peerIndex, target, start.Add(end.Sub(start)*index/sampleCount)) {
			return false
		}
	}
	return true
}
