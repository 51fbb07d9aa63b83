package history

import "time"

// CheckReceipts checks P3: no stream that opened after a remove returned carries
// the key, and a stream that was already open stops by the key's next slot.
func (h *History) CheckReceipts() (result Result) {
	callsByKey := make(map[KeyID][]*Call)
	for index := range h.Calls {
		for _, id := range h.Calls[index].SampledKeys {
			callsByKey[id] = append(callsByKey[id], &h.Calls[index])
		}
	}
	for _, receipt := range h.Receipts {
		result.Checks++
		removedAt, removed := h.findRemoval(callsByKey[receipt.Key], receipt.ReceivedAt)
		if !removed {
			continue
		}
		latestRemovedAt := removedAt.Add(h.ClockTolerance)
		switch {
		case receipt.StreamOpenedAt.After(latestRemovedAt):
			result.AddViolations(1, "key %d was removed at %s and announced on a stream that opened %v later",
				receipt.Key, h.FormatTime(removedAt), receipt.StreamOpenedAt.Sub(removedAt))
		case receipt.ReceivedAt.Sub(latestRemovedAt) > h.SlotDeadline && !h.Outages.Overlaps(receipt.ReceivedAt.Add(-h.SlotDeadline), receipt.ReceivedAt):
			result.AddViolations(1, "key %d was removed at %s and announced on an older stream at %s, after its next slot",
				receipt.Key, h.FormatTime(removedAt), h.FormatTime(receipt.ReceivedAt))
		}
	}
	return result
}

// findRemoval returns since when a key has certainly been absent, given the
// calls that may have been invoked by receivedAt.
func (h *History) findRemoval(calls []*Call, receivedAt time.Time) (removedAt time.Time, removed bool) {
	var state KeyState
	for _, call := range calls {
		if !call.InvokedAt.After(receivedAt.Add(h.ClockTolerance)) {
			state.Apply(call)
		}
	}
	return state.Since, state.Status == Absent && !state.Since.IsZero()
}
