package wire

import "slices"

// ListHashRejections implements transport.HashRejectionLister.
func (s *session) ListHashRejections() (isRejected map[uint64]bool) {
	for code, rejectionCount := range s.profile.rejections {
		if isRejected == nil {
			isRejected = map[uint64]bool{}
		}
		isRejected[code] = rejectionCount != hashAccepted
	}
	return isRejected
}

// HasRejectedHash reports whether a peer that rejects the multihash codes rejectedHashes rejects key.
func HasRejectedHash(key []byte, rejectedHashes []uint64) bool {
	return !isSHA256Key(key) && slices.Contains(rejectedHashes, getHashCode(key))
}
