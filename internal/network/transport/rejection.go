package transport

// HashRejectionLister is a Session whose peer may reject every key of a hash function. Announce acknowledges such keys.
type HashRejectionLister interface {
	// ListHashRejections maps a multihash code to false if the peer has accepted a key with it, and to true if it has only rejected some.
	ListHashRejections() map[uint64]bool
}
