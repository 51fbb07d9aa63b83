package kubo

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"

	"github.com/keysweep/keysweep/internal/keystore"
)

// strategyFile holds, as a JSON string, the Provide.Strategy under which the keys were saved.
const strategyFile = "strategy.json"

// keystoreDirectory is where keysweep.New keeps the keystore inside a data directory.
const keystoreDirectory = "keystore"

// prepareDataDir creates directory. It first removes keys that another strategy selected,
// because they would be announced before the first sync could remove them.
func prepareDataDir(directory string, kuboConfig *config.Config) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	strategyPath := filepath.Join(directory, strategyFile)
	if strategy := getStrategy(kuboConfig); strategy&config.ProvideStrategyAll == 0 && strategy != readSavedStrategy(strategyPath) {
		if err := removeSavedKeys(filepath.Join(directory, keystoreDirectory)); err != nil {
			return err
		}
	}
	// This follows the removal, so the next start repeats one that was interrupted.
	return serialize.WriteConfigFile(strategyPath, getStrategyName(kuboConfig))
}

// removeSavedKeys empties the keystore at path, if there is one. It keeps the denials, which cannot be recomputed.
func removeSavedKeys(path string) (err error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	store, err := keystore.Open(path, keystore.Options{Logger: logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	logger.Warn("Provide.Strategy changed, so the saved keys are removed and listed again", "key_count", store.Usage().Keys)
	plan, err := store.PlanSync(context.Background(), func(func([]byte, error) bool) {})
	if err != nil {
		return err
	}
	defer plan.Close()
	_, err = plan.Apply(context.Background(), keystore.ApplyOptions{})
	return err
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
