//go:build unix && !linux

package kubo

import "time"

func readBirthTime(string) (birthTime time.Time, isKnown bool) { return time.Time{}, false }
