package kubo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"
)

// strategyFile holds, as a JSON string, the Provide.Strategy under which the keys were saved.
const strategyFile = "strategy.json"

// prepareDataDir creates directory. It first discards keys that another strategy selected,
// because they would be announced before the first sync could remove them.
func prepareDataDir(directory string, kuboConfig *config.Config) error {
	strategyPath, discardedPath := filepath.Join(directory, strategyFile), directory+".discarded"
	if strategy := getStrategy(kuboConfig); strategy&config.ProvideStrategyAll == 0 && strategy != readSavedStrategy(strategyPath) {
		// The rename is atomic, so a crash leaves no partial keystore.
		if err := os.Rename(directory, discardedPath); err == nil {
			logger.Warn("Provide.Strategy changed, so the saved keys are discarded and listed again", "strategy", getStrategyName(kuboConfig))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(discardedPath), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return serialize.WriteConfigFile(strategyPath, getStrategyName(kuboConfig))
}

// readSavedStrategy returns the strategy in the file at path. Without a valid one, any block's key may be saved.
func readSavedStrategy(path string) config.ProvideStrategy {
	var name string
	readErr := serialize.ReadConfigFile(path, &name)
	strategy, parseErr := config.ParseProvideStrategy(name)
	if readErr != nil || parseErr != nil {
		return config.ProvideStrategyAll
	}
	return strategy
}
