package node

import (
	"bytes"
	"iter"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// inputSizer gives a streaming write the priority of a small provide, once the end of its input shows that it is as small.
type inputSizer struct {
	node     *Node
	keyCount int
	hasEnded bool
	// keys has copies of the keys, while there are at most capacity.MaxSmallCallKeys.
	keys          [][]byte
	endForeground func()
}

// measureInput yields input. The caller later calls endCall.
func (s *inputSizer) measureInput(input iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for key, err := range input {
			if s.keyCount++; s.keyCount <= capacity.MaxSmallCallKeys {
				s.keys = append(s.keys, bytes.Clone(key))
			}
			if !yield(key, err) {
				return
			}
		}
		if s.hasEnded = true; s.keyCount <= maxForegroundKeys {
			s.endForeground = s.node.scheduler.StartForegroundCall()
		}
	}
}

// isSmall is capacity.Request.IsSmall.
func (s *inputSizer) isSmall() bool { return s.hasEnded && s.keyCount <= capacity.MaxSmallCallKeys }

// endCall ends the priority over background work. Further calls do nothing.
func (s *inputSizer) endCall() {
	if s.endForeground != nil {
		s.endForeground()
		s.endForeground = nil
	}
}
