package keysweep

// AreTransfersLate reports whether the transfers of a take no turns.
func AreTransfersLate(a *Announcer) bool { return a.scheduler.AreTransfersLate() }
