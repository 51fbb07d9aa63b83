package keyinput

import (
	"fmt"
	"slices"

	"github.com/multiformats/go-multihash"
)

// Selection says which blocks of a CAR file become keys. It implements pflag.Value.
type Selection int

// The values of Selection, from the most keys to the fewest.
const (
	// SelectAll takes every block.
	SelectAll Selection = iota
	// SelectEntities leaves out the chunks of a UnixFS file whose parent is in the same CAR file.
	SelectEntities
	// SelectRoots takes the roots in the header.
	SelectRoots
)

var selectionNames = []string{"all", "entities", "roots"}

func (s Selection) String() string { return selectionNames[s] }

// Set parses the result of String.
func (s *Selection) Set(name string) error {
	index := slices.Index(selectionNames, name)
	if index < 0 {
		return fmt.Errorf("selection is %q, must be one of %q", name, selectionNames)
	}
	*s = Selection(index)
	return nil
}

// Type names the value in a command's help.
func (*Selection) Type() string { return "all|entities|roots" }

// maxListedRoots is what the node's priority queue holds.
const maxListedRoots = 65_536

// RootList is the first maxListedRoots roots of an input.
type RootList []multihash.Multihash

// AddRoot is an Options.OnRoot.
func (l *RootList) AddRoot(key multihash.Multihash) {
	if len(*l) < maxListedRoots {
		*l = append(*l, key)
	}
}
