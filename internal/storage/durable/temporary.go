package durable

import (
	"strconv"
	"strings"
	"sync"
)

const temporaryPrefix = "incomplete"

// reservedNames is the set of temporary names in use. It covers all directories, because one directory can have many paths.
var reservedNames sync.Map

// reserveTemporaryName returns a name that no other goroutine gets before release. It returns the first
// free name of a fixed series, so that later writes replace the files that a crash has left.
func reserveTemporaryName() (name string, release func()) {
	name = temporaryPrefix
	for index := 1; ; index++ {
		if _, isReserved := reservedNames.LoadOrStore(name, nil); !isReserved {
			return name, func() { reservedNames.Delete(name) }
		}
		name = temporaryPrefix + "-" + strconv.Itoa(index)
	}
}

// IsTemporary reports whether name is one under which WriteFile writes.
func IsTemporary(name string) bool { return strings.HasPrefix(name, temporaryPrefix) }
