package keysweep

// AreTransfersLate reports whether the transfers of a take no turns.
func AreTransfersLate(a *Announcer) bool { return a.scheduler.AreTransfersLate() }

// IsBackgroundWorkYielding reports whether the background work of a waits for turns.
func IsBackgroundWorkYielding(a *Announcer) bool { return a.scheduler.IsActive() }
