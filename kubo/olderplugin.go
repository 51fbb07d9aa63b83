package kubo

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// originFile has the stamps of denialsFile, of the keystore and of strategyFile, from when the keystore and the copy
// last had the same denials. It is in the keystore's directory, so that it reveals any restore of the keystore.
const originFile = "denials-origin"

// keystoreFormatFile is written when a keystore is created, restored or rebuilt.
const keystoreFormatFile = "FORMAT"

// damagedKeystorePrefix starts the name of a keystore that a repair has replaced.
const damagedKeystorePrefix = keystoreDirectory + ".damaged-"

// computeOrigin returns the two parts of originFile.
func (c *denialCopy) computeOrigin() (denialStamps, strategyStamp []byte, err error) {
	dataDir := c.directory.Join(pluginName)
	copyStamp, copyErr := computeStamp(c.directory.Join(denialsFile))
	keystoreStamp, keystoreErr := computeStamp(filepath.Join(dataDir, keystoreDirectory, keystoreFormatFile))
	strategyStamp, strategyErr := computeStamp(filepath.Join(dataDir, strategyFile))
	return slices.Concat(copyStamp, keystoreStamp), strategyStamp, errors.Join(copyErr, keystoreErr, strategyErr)
}

func (c *denialCopy) getKeystoreDirectory() durable.Directory {
	return c.directory.Child(pluginName).Child(keystoreDirectory)
}

// checkOrigin reports whether the copy and the keystore are those of originFile, and whether a release without the copy has since used
// that keystore, whose denials are then the newer ones. Such a release replaces strategyFile at each start. The call precedes prepareDataDir.
func (c *denialCopy) checkOrigin() (isUnchanged, isSuperseded bool) {
	saved, readErr := c.getKeystoreDirectory().ReadFile(originFile)
	denialStamps, strategyStamp, err := c.computeOrigin()
	savedStrategyStamp, isSameOrigin := bytes.CutPrefix(saved, denialStamps)
	if readErr != nil || err != nil || !isSameOrigin {
		return false, false
	}
	isUnchanged = bytes.Equal(savedStrategyStamp, strategyStamp)
	return isUnchanged, !isUnchanged
}

// isOriginRepaired reports whether a repair has replaced the keystore of originFile, and no plugin has used the new one.
// A repair leaves originFile in the damaged keystore, which it moves aside. The call precedes prepareDataDir.
func (c *denialCopy) isOriginRepaired() bool {
	dataDir := c.directory.Child(pluginName)
	copyStamp, copyErr := computeStamp(c.directory.Join(denialsFile))
	strategyStamp, strategyErr := computeStamp(dataDir.Join(strategyFile))
	names, listErr := dataDir.FS.List(dataDir.Path)
	if errors.Join(copyErr, strategyErr, listErr) != nil || mayExist(c.getKeystoreDirectory().Join(originFile)) {
		return false
	}
	return slices.ContainsFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, damagedKeystorePrefix) {
			return false
		}
		saved, err := dataDir.Child(name).ReadFile(originFile)
		return err == nil && bytes.HasPrefix(saved, copyStamp) && bytes.HasSuffix(saved, strategyStamp)
	})
}

// writeOrigin requires that the keystore and the copy have the same denials.
func (c *denialCopy) writeOrigin() {
	denialStamps, strategyStamp, err := c.computeOrigin()
	directory, origin := c.getKeystoreDirectory(), slices.Concat(denialStamps, strategyStamp)
	if saved, _ := directory.ReadFile(originFile); err == nil && !bytes.Equal(saved, origin) {
		err = directory.WriteFile(originFile, origin)
	}
	if err != nil {
		logger.Warn("an allow under an older plugin is undone by the next upgrade", "error", err)
	}
}
