package swarm

import "time"

// LivenessHistory is a peer and the times at which Member.Live changed, in ascending order.
// The peer was not live before the first, which is the zero time in the initial network.
type LivenessHistory struct {
	Member
	Changes []time.Time
}

// ListLiveSince returns the peers that were live at any time from start on, departed ones included.
func (s *Swarm) ListLiveSince(start time.Time) (histories []LivenessHistory) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.members {
		if count := len(m.livenessChanges); m.isLive() || count > 0 && !m.livenessChanges[count-1].Before(start) {
			histories = append(histories, LivenessHistory{m.toMember(), m.livenessChanges})
		}
	}
	return histories
}

func (m *member) isLive() bool { return m.state == Online && !m.spec.Undialable }

// setState requires Swarm.mutex.
func (m *member) setState(state State, changedAt time.Time) {
	wasLive := m.isLive()
	m.state = state
	if m.isLive() != wasLive {
		m.livenessChanges = append(m.livenessChanges, changedAt)
	}
}
