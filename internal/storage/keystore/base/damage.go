package base

import "github.com/keysweep/keysweep/internal/keyspace"

// LogDamageCause is the Damage.Cause of a range whose rows depended on a lost part of the log.
const LogDamageCause = "log"

// TableDirectory is the subdirectory of the tables, with which the Damage.Cause of each starts.
const TableDirectory = "tables"

// Damage is a range of positions in which saved keys may be missing, or removed keys be back.
type Damage struct {
	First keyspace.Position `json:"first"`
	Last  keyspace.Position `json:"last"`
	// Cause names the file that was damaged or missing.
	Cause string `json:"cause"`
}

// PartitionCommits has one commit for each partition.
type PartitionCommits = [PartitionCount]Sequence
