// Package ownership decides whether a node's disk is the current one of its identity. A node
// on any other disk is stale: it announces and confirms no key until it is synced or resumed.
package ownership

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// stateFile is the name of the state in a data directory.
const stateFile = "ownership"

// stateReservedBytes holds a state with maxLineageCount lineages.
const stateReservedBytes = 4 << 10

// Cause is why a node is stale. It is empty for a node that is not.
type Cause string

// The values of Cause.
const (
	// CauseBackup is a start on a backup.
	CauseBackup Cause = "backup"
	// CauseBehind is a disk that lacks something that the node had synced and published.
	CauseBehind Cause = "behind"
	// CauseSuperseded is another machine that has run under the identity.
	CauseSuperseded Cause = "superseded"
)

// Version orders the publications of an identity, and is the sequence number of their IPNS records.
// Its upper 24 bits are the generation, which counts changes of owner. The others count publications.
type Version uint64

const counterBits = 40

func (v Version) getGeneration() uint64 { return uint64(v >> counterBits) }

func (v Version) startNextGeneration() Version { return Version(v.getGeneration()+1) << counterBits }

// state is the content of stateFile. It is synced before it is published, so no witness is ahead of a current disk.
type state struct {
	// PeerID is the identity to which Version applies.
	PeerID  string  `json:"peer_id"`
	Version Version `json:"version"`
	// Commit is a synced commit of the keystore.
	Commit uint64 `json:"commit"`
	Cause  Cause  `json:"stale,omitempty"`
	// NeedsResume is set on a stale node once the disk or a witness has shown that the identity uses denials or datasets.
	NeedsResume bool `json:"needs_resume,omitempty"`
	// UnverifiedSince is set on a superseded node that made commits after it last read that it is the owner. It is the Unix time of that read.
	UnverifiedSince int64 `json:"unverified_since,omitempty"`
	// StaleHistory is the Lease.History under which the node became stale, and StaleVersion the witness that its bucket lacked.
	StaleHistory string  `json:"stale_history,omitempty"`
	StaleVersion Version `json:"stale_version,omitempty"`
	// HasUnpublishedClaim is set from a claim until a peer has stored its generation.
	HasUnpublishedClaim bool `json:"unpublished_claim,omitempty"`
	// HasOverlap is set from a take-over of a machine that may still run, for as long as StateOverlapping lasts.
	HasOverlap bool `json:"overlap,omitempty"`
	// Lineages is the values of Witness.Lineage that the disk continues. The last is that of Version.
	Lineages []uint32 `json:"lineages,omitempty"`
}

// maxLineageCount bounds state.Lineages.
const maxLineageCount = 64

// appendLineage returns a copy of lineages that ends with lineage, or with a random one if that is 0.
func appendLineage(lineages []uint32, lineage uint32) []uint32 {
	kept := slices.DeleteFunc(slices.Clone(lineages), func(known uint32) bool { return known == lineage })
	return append(kept[max(len(kept)+1-maxLineageCount, 0):], cmp.Or(lineage, rand.Uint32()|1))
}

// readState returns the state of peerID in directory. A damaged or unreadable file may have recorded staleness, so it reads as CauseBehind.
func readState(directory durable.Directory, peerID string) (state, error) {
	var saved state
	content, err := directory.ReadFile(stateFile)
	if errors.Is(err, os.ErrNotExist) {
		return state{PeerID: peerID}, nil
	} else if errors.Is(err, syscall.EIO) {
		return state{PeerID: peerID, Cause: CauseBehind}, nil
	} else if err != nil {
		return saved, fmt.Errorf("read ownership state: %w", err)
	}
	if payload, _, isIntact := base.CutRecord(content, 0); !isIntact || json.Unmarshal(payload, &saved) != nil {
		return state{PeerID: peerID, Cause: CauseBehind}, nil
	}
	if saved.PeerID != peerID {
		saved.PeerID, saved.Version = peerID, 0
	}
	return saved, nil
}

func (s state) write(directory durable.Directory) error {
	payload, err := json.Marshal(s)
	if err == nil {
		err = directory.WriteFileWithReserve(stateFile, base.EncodeRecord(payload, 0))
	}
	if err != nil {
		return fmt.Errorf("write ownership state: %w", err)
	}
	return nil
}

// ReadVersion returns the last version that the node in directory published as peerID, and why it is stale, if it is.
func ReadVersion(directory durable.Directory, peerID string) (Version, Cause, error) {
	saved, err := readState(directory, peerID)
	return saved.Version, saved.Cause, err
}

// MarkBehind records that another machine owns peerID. The stopped node in directory is then stale at any start without a Lease.
func MarkBehind(directory durable.Directory, peerID string) error {
	// Taking the lease clears the mark, also on a disk that has become full.
	AllocateReservedFile(directory)
	return saveCause(directory, peerID, CauseBehind)
}

// AllocateReservedFile prepares the state of the stopped node in directory for a full disk. After a failure, writes wait for space.
func AllocateReservedFile(directory durable.Directory) {
	_ = directory.AllocateReservedFile(stateFile, stateReservedBytes)
}

// MarkFormatOneBackup makes the node in directory stale if its keystore, in the subdirectory
// storeName, is a backup of format 1. It must be called before the keystore is first opened.
func MarkFormatOneBackup(directory durable.Directory, storeName string) error {
	if !keystore.IsUnmarkedBackup(directory.Child(storeName)) {
		return nil
	}
	// Such a backup has no version, and a cause applies to every peer ID.
	return saveCause(directory, "", CauseBackup)
}

func saveCause(directory durable.Directory, peerID string, cause Cause) error {
	saved, err := readState(directory, peerID)
	if err != nil || saved.Cause != "" {
		return err
	}
	saved.Cause = cause
	return saved.write(directory)
}

// CopyStateToBackup is CopyState that also marks target as a backup, in case its keystore loses that mark in a repair.
func CopyStateToBackup(source, target durable.Directory, peerID string) error {
	if err := CopyState(source, target, peerID); err != nil {
		return err
	}
	return saveCause(target, peerID, CauseBackup)
}

// CopyState gives the keystore in target the generation of source, but not its commit.
func CopyState(source, target durable.Directory, peerID string) error {
	saved, err := readState(source, peerID)
	if err != nil {
		return err
	}
	saved.Commit = 0
	return saved.write(target)
}
