//go:build !unix

package kubo

import "crypto/rand"

// computeStamp returns a value that matches no earlier one, because a restored file cannot be recognized on this system.
func computeStamp(string) ([]byte, error) { return []byte(rand.Text()), nil }
