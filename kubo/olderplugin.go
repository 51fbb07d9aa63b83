package kubo

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
)

// originFile has the stamps of denialsFile, of the keystore and of strategyFile, from when the keystore and the copy
// last had the same denials. It is in the data directory, so that it reveals a restore of that directory.
const originFile = "denials-origin"

// keystoreFormatFile is written when a keystore is created, restored or rebuilt.
const keystoreFormatFile = "FORMAT"

// computeOrigin returns the two parts of originFile.
func (c *denialCopy) computeOrigin() (denialStamps, strategyStamp []byte, err error) {
	dataDir := c.directory.Join(pluginName)
	copyStamp, copyErr := computeStamp(c.directory.Join(denialsFile))
	keystoreStamp, keystoreErr := computeStamp(filepath.Join(dataDir, keystoreDirectory, keystoreFormatFile))
	strategyStamp, strategyErr := computeStamp(filepath.Join(dataDir, strategyFile))
	return slices.Concat(copyStamp, keystoreStamp), strategyStamp, errors.Join(copyErr, keystoreErr, strategyErr)
}

// hasOlderPluginRun reports whether a release without the copy has since used the same keystore, whose denials are then the newer ones.
// Such a release replaces strategyFile at each start. The call precedes prepareDataDir.
func (c *denialCopy) hasOlderPluginRun() bool {
	saved, readErr := c.directory.Child(pluginName).ReadFile(originFile)
	denialStamps, strategyStamp, err := c.computeOrigin()
	savedStrategyStamp, isSameOrigin := bytes.CutPrefix(saved, denialStamps)
	return readErr == nil && err == nil && isSameOrigin && !bytes.Equal(savedStrategyStamp, strategyStamp)
}

// writeOrigin requires that the keystore and the copy have the same denials.
func (c *denialCopy) writeOrigin() {
	denialStamps, strategyStamp, err := c.computeOrigin()
	dataDir, origin := c.directory.Child(pluginName), slices.Concat(denialStamps, strategyStamp)
	if saved, _ := dataDir.ReadFile(originFile); err == nil && !bytes.Equal(saved, origin) {
		err = dataDir.WriteFile(originFile, origin)
	}
	if err != nil {
		logger.Warn("an allow under an older plugin is undone by the next upgrade", "error", err)
	}
}
