package scheduler

import (
	"cmp"
	"container/heap"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// Handle identifies a peer. Indexes are small, and no two peers share one.
type Handle struct {
	Index    int32
	Position keyspace.Position
}

// Heap is a priority queue of peers, lowest key first. Ties go in keyspace
// order, so that concurrent transfers read the same keys. The zero value is empty.
type Heap[Key cmp.Ordered] struct{ items heapItems[Key] }

type heapItem[Key cmp.Ordered] struct {
	// value goes before key, highest first. It is 0 outside a Queue.
	value Value
	key   Key
	peer  Handle
}

type heapItems[Key cmp.Ordered] struct {
	list []heapItem[Key]
	// slots holds, by Handle.Index, 1 + the index in list, or 0.
	slots []int32
}

// Len returns the number of peers.
func (h *Heap[Key]) Len() int { return len(h.items.list) }

// Contains reports whether peer is in the heap.
func (h *Heap[Key]) Contains(peer Handle) bool {
	return int(peer.Index) < len(h.items.slots) && h.items.slots[peer.Index] != 0
}

// Set inserts or moves peer.
func (h *Heap[Key]) Set(peer Handle, key Key) { h.setWithValue(peer, 0, key) }

func (h *Heap[Key]) setWithValue(peer Handle, value Value, key Key) {
	item := heapItem[Key]{value, key, peer}
	if !h.Contains(peer) {
		heap.Push(&h.items, item)
	} else if index := int(h.items.slots[peer.Index]) - 1; h.items.list[index] != item {
		h.items.list[index] = item
		heap.Fix(&h.items, index)
	}
}

// Remove removes peer, if it is in the heap.
func (h *Heap[Key]) Remove(peer Handle) {
	if h.Contains(peer) {
		heap.Remove(&h.items, int(h.items.slots[peer.Index])-1)
	}
}

// Peek returns the peer with the lowest key.
func (h *Heap[Key]) Peek() (peer Handle, key Key, isFound bool) {
	if h.Len() == 0 {
		return peer, key, false
	}
	return h.items.list[0].peer, h.items.list[0].key, true
}

// PopDue removes and returns the first peer if its key is at most limit.
func (h *Heap[Key]) PopDue(limit Key) (Handle, bool) {
	peer, key, isFound := h.Peek()
	if !isFound || key > limit {
		return peer, false
	}
	heap.Pop(&h.items)
	return peer, true
}

func (h *heapItems[Key]) Len() int { return len(h.list) }

func (h *heapItems[Key]) Less(i, j int) bool {
	a, b := h.list[i], h.list[j]
	if a.value != b.value {
		return a.value > b.value
	}
	return a.key < b.key || a.key == b.key && a.peer.Position < b.peer.Position
}

func (h *heapItems[Key]) Swap(i, j int) {
	h.list[i], h.list[j] = h.list[j], h.list[i]
	h.slots[h.list[i].peer.Index], h.slots[h.list[j].peer.Index] = int32(i+1), int32(j+1)
}

func (h *heapItems[Key]) Push(value any) {
	item := value.(heapItem[Key])
	for int(item.peer.Index) >= len(h.slots) {
		h.slots = append(h.slots, 0)
	}
	h.list = append(h.list, item)
	h.slots[item.peer.Index] = int32(len(h.list))
}

func (h *heapItems[Key]) Pop() any {
	last := len(h.list) - 1
	h.slots[h.list[last].peer.Index], h.list = 0, h.list[:last]
	return nil
}
