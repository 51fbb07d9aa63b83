package kubo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// strategyFile holds, as a JSON string, the Provide.Strategy under which the keys were saved.
const strategyFile = "strategy.json"

// keystoreDirectory is where keysweep.New keeps the keystore inside a data directory.
const keystoreDirectory = "keystore"

// prepareDataDir creates directory, and reports whether it may have keys that a sync must remove before any is announced:
// those of another strategy, or of deleted blocks. marker then has one more reference.
func prepareDataDir(directory string, kuboConfig *config.Config, marker *syncMarker) (needsSync bool, err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return false, err
	}
	strategyPath, strategy := filepath.Join(directory, strategyFile), getStrategy(kuboConfig)
	savedStrategy, isSaved := readSavedStrategy(strategyPath)
	hasNewStrategy := strategy&config.ProvideStrategyAll == 0 && strategy != savedStrategy
	needsSync = mayExist(marker.path) || hasNewStrategy && mayExist(filepath.Join(directory, keystoreDirectory))
	if needsSync {
		err = marker.addReference()
	}
	if needsSync && hasNewStrategy {
		// The marker is synced before the new strategy, so that it outlasts a crash.
		err = errors.Join(err, durable.Directory{FS: vfs.Default, Path: directory}.WriteFile(markerFile, []byte("new strategy\n")))
	}
	if err != nil {
		return false, err
	}
	// A replaced file is evidence for checkOrigin.
	if isSaved && strategy == savedStrategy {
		return needsSync, nil
	}
	return needsSync, serialize.WriteConfigFile(strategyPath, getStrategyName(kuboConfig))
}

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// readSavedStrategy returns the strategy in the file at path. Without a valid one, any block's key may be saved.
func readSavedStrategy(path string) (strategy config.ProvideStrategy, isSaved bool) {
	var name string
	readErr := serialize.ReadConfigFile(path, &name)
	strategy, parseErr := config.ParseProvideStrategy(name)
	if readErr != nil || parseErr != nil {
		return config.ProvideStrategyAll, false
	}
	return strategy, true
}
