// Package keystore owns the saved keys: a durable set in keyspace order, with a
// sequence number for each key.
//
// The keyspace is cut into partitions. A commit appends its effective changes to the
// commit log and adds them to their partitions' in-memory runs. When the runs exceed
// the write buffer, one partition's runs are flushed as one table, and
// their keys' fingerprints are written beside it. A read overlays the runs on the
// tables. Datasets and denials are catalog rows, which take the same path and
// which scans skip. docs/storage.md describes the files and recovery.
package keystore
