package ownership

import (
	"bytes"
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ipfs/boxo/ipns"
	"github.com/ipfs/boxo/path"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// recordValidity is fixed, so that no clock affects a witness. Servers drop a record by its age, usually after 48 h.
var recordValidity = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// Witness is what the owner of an identity publishes about its disk.
type Witness struct {
	Version Version `json:"-"`
	Commit  uint64  `json:"commit"`
	// CommitTime is the Unix time in milliseconds at which the publisher first published Commit. It is 0 if the publisher does not record it.
	CommitTime int64 `json:"commit_time,omitempty"`
	// Process is random for each start of a node.
	Process uint32 `json:"process"`
	// IsReleased marks the last publication before a clean stop.
	IsReleased bool `json:"released,omitempty"`
	HasCatalog bool `json:"catalog,omitempty"`
	// History is that of the publisher's Lease, if it has one.
	History string `json:"history,omitempty"`
	// RepairCommitCount is how many of the commits up to Commit a repair has made, and no call.
	RepairCommitCount uint64 `json:"repair_commits,omitempty"`
	// Term is the term of History that wrote the last commit before those, or 0 if that is unknown.
	Term uint64 `json:"term,omitempty"`
	// LogIndex is the publisher's last entry in the log of History, or 0 if it does not record that.
	LogIndex uint64 `json:"log_index,omitempty"`
	// ClaimIndex is the publisher's Lease.ClaimIndex if that lease, and no operator, gave it its generation. It is 0 otherwise.
	ClaimIndex uint64 `json:"claim_index,omitempty"`
	// Claim is the entry with which the publisher took its lease. It is zero if the publisher does not record it.
	Claim Claim `json:"claim,omitzero"`
	// Lineage is random for each series of versions that began while the network had no witness. Versions
	// of two series say nothing about which disk is newer. It is 0 if the publisher does not record it.
	Lineage uint32 `json:"lineage,omitempty"`
	// HeartbeatCount is how many of the closest holders get each publication. It is 0 if the publisher does not record it.
	HeartbeatCount int `json:"heartbeat_count,omitempty"`
	// Silence is how long the witness must stay unchanged for its publisher to count as stopped. It is 0 if the publisher does not record it.
	Silence time.Duration `json:"silence,omitempty"`
	// Renewal counts the repeated publications of Version, and Renewer is the process that made the last one.
	Renewal uint32 `json:"renewal,omitempty"`
	Renewer uint32 `json:"renewer,omitempty"`

	// hasForeignClaim is set by the reader if its bucket lacks Claim.
	hasForeignClaim bool
}

// Claim identifies an entry of a bucket's log. Two copies of a bucket give the same index to different entries.
type Claim struct {
	Index uint64 `json:"index"`
	Nonce uint64 `json:"nonce"`
}

// getLastCallCommit returns Commit without the commits of a repair, which a bucket need not have.
func (w Witness) getLastCallCommit() uint64 { return w.Commit - min(w.RepairCommitCount, w.Commit) }

// compareWitnesses orders witnesses as the peers order their records.
func compareWitnesses(a, b Witness) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Renewal, b.Renewal))
}

// recordCodec converts between witnesses and IPNS records. Its key is derived from the
// identity, because a record under the identity itself would replace the node's IPNS name.
type recordCodec struct {
	key  crypto.PrivKey
	name ipns.Name
}

// newRecordCodec returns the codec of the node that has scope. Each shard of an identity has a witness of its own.
func newRecordCodec(identity crypto.PrivKey, scope keyspace.Prefix) (recordCodec, error) {
	secret, err := identity.Raw()
	if err != nil {
		return recordCodec{}, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, strings.TrimSpace("keysweep witness 1 "+scope.String()), sha256.Size)
	if err != nil {
		return recordCodec{}, err
	}
	key, _, err := crypto.GenerateEd25519Key(bytes.NewReader(seed))
	if err != nil {
		return recordCodec{}, err
	}
	id, err := peer.IDFromPrivateKey(key)
	return recordCodec{key, ipns.NameFromPeer(id)}, err
}

// encodeRecord returns a signed record whose value is an identity CID of the witness.
func (c recordCodec) encodeRecord(witness Witness) ([]byte, error) {
	payload, err := json.Marshal(witness)
	if err != nil {
		return nil, err
	}
	inlined, err := multihash.Encode(payload, multihash.IDENTITY)
	if err != nil {
		return nil, err
	}
	// Of two records with the same sequence number, peers keep the one that is valid for longer.
	validity := recordValidity.Add(time.Duration(witness.Renewal) * time.Millisecond)
	record, err := ipns.NewRecord(c.key, path.FromCid(cid.NewCidV1(cid.Raw, inlined)), uint64(witness.Version), validity, 0, ipns.WithV1Compatibility(false))
	if err != nil {
		return nil, err
	}
	return ipns.MarshalRecord(record)
}

// decodeRecord returns the witness of a record with a valid signature.
func (c recordCodec) decodeRecord(encoded []byte) (witness Witness, err error) {
	record, err := ipns.UnmarshalRecord(encoded)
	if err != nil {
		return witness, err
	}
	// Validate checks the expiry, by the local clock, after the signature.
	if err := ipns.Validate(record, c.key.GetPublic()); err != nil && !errors.Is(err, ipns.ErrExpiredRecord) {
		return witness, err
	}
	value, valueErr := record.Value()
	sequence, sequenceErr := record.Sequence()
	if err := errors.Join(valueErr, sequenceErr); err != nil {
		return witness, err
	}
	immutable, err := path.NewImmutablePath(value)
	if err != nil {
		return witness, err
	}
	inlined, err := multihash.Decode(immutable.RootCid().Hash())
	if err != nil {
		return witness, fmt.Errorf("decode value %s: %w", value, err)
	}
	witness.Version = Version(sequence)
	err = json.Unmarshal(inlined.Digest, &witness)
	return witness, err
}
