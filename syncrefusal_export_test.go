package keysweep

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// GetRefusal returns the refusal that Stats reports as the binding limit of an online node.
func GetRefusal(a *Announcer) *capacity.Refusal {
	return a.admission.GetRefusal(a.measureLoad(), time.Now())
}

// IsOffline reports whether admission treats the node as offline.
func IsOffline(a *Announcer) bool { return a.measureLoad().IsOffline }
