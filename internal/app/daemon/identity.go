package daemon

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
)

const maxIdentityBytes = 64 << 10

// IdentityOptions tells OpenDataDir where the identity is.
type IdentityOptions struct {
	// File is the path of the identity. Empty means a file in the data directory.
	File string
	// AllowNew generates a missing identity even if the data directory has a keystore.
	AllowNew bool
}

func loadOrCreateIdentity(fs vfs.FS, directory string, options IdentityOptions) (identity crypto.PrivKey, isNew bool, err error) {
	defaultPath := fs.PathJoin(directory, identityFileName)
	path := cmp.Or(options.File, defaultPath)
	identity, err = readIdentity(fs, path)
	if path != defaultPath && (err == nil || errors.Is(err, os.ErrNotExist)) {
		if internal, internalErr := readIdentity(fs, defaultPath); internalErr == nil && (err != nil || !internal.Equals(identity)) {
			return nil, false, fmt.Errorf("%s does not hold the data directory's identity; move %s there, or delete it", path, defaultPath)
		}
	}
	if !errors.Is(err, os.ErrNotExist) {
		return identity, false, err
	}
	switch _, err := fs.Stat(fs.PathJoin(directory, keystoreDirectoryName)); {
	case err == nil && !options.AllowNew:
		return nil, false, fmt.Errorf("%s: %w", path, ErrIdentityMissing)
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return nil, false, err
	}
	identity, _, err = crypto.GenerateEd25519Key(rand.Reader)
	if err != nil {
		return nil, false, fmt.Errorf("generate identity: %w", err)
	}
	if err := writeIdentity(fs, path, identity); err != nil {
		return nil, false, fmt.Errorf("write identity: %w", err)
	}
	return identity, true, nil
}

func readIdentity(fs vfs.FS, path string) (crypto.PrivKey, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read identity: %w", err)
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, maxIdentityBytes))
	if err != nil {
		return nil, fmt.Errorf("read identity: %w", err)
	}
	identity, err := decodeIdentity(encoded)
	if err != nil {
		return nil, fmt.Errorf("identity file %s is corrupt (%w); restore it from a backup", path, err)
	}
	return identity, nil
}

// decodeIdentity also verifies a signature, because the encoding has no
// checksum: a flipped bit would otherwise change the peer ID without an error.
func decodeIdentity(encoded []byte) (crypto.PrivKey, error) {
	identity, err := crypto.UnmarshalPrivateKey(encoded)
	if err != nil {
		return nil, err
	}
	message := []byte("keysweep identity check")
	signature, err := identity.Sign(message)
	if err != nil {
		return nil, err
	}
	if isValid, err := identity.GetPublic().Verify(message, signature); err != nil || !isValid {
		return nil, errors.New("the public key does not match the private key")
	}
	return identity, nil
}

// writeIdentity creates the identity file at path atomically and durably.
func writeIdentity(fs vfs.FS, path string, identity crypto.PrivKey) error {
	encoded, err := crypto.MarshalPrivateKey(identity)
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := writePrivateFile(fs, temporaryPath, encoded); err != nil {
		return err
	}
	return renameDurably(fs, temporaryPath, path)
}

func writePrivateFile(fs vfs.FS, path string, content []byte) (err error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if file.Fd() != vfs.InvalidFd { // vfs.FS cannot set a mode, and an in-memory file has none.
		if err := os.Chmod(path, 0o600); err != nil {
			return err
		}
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.Sync()
}
