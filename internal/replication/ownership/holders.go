package ownership

import (
	"encoding/json"
	"reflect"

	"github.com/libp2p/go-libp2p/core/peer"
)

// holdersFile is the name of the witness's last known holders in a data directory. A lookup recomputes them, so errors are only logged.
const holdersFile = "witness-holders"

func (g *Guard) loadHolders() {
	var holders []peer.AddrInfo
	content, err := g.config.Directory.ReadFile(holdersFile)
	if err == nil {
		err = json.Unmarshal(content, &holders)
	}
	if err != nil {
		holders = nil
		g.config.Logger.Debug("no holders of the witness are known", "error", err)
	}
	g.holders.Store(&holders)
}

// saveHolders requires the lock.
func (g *Guard) saveHolders(holders []peer.AddrInfo) {
	if reflect.DeepEqual(*g.holders.Swap(&holders), holders) && !g.hasUnsavedHolders {
		return
	}
	content, err := json.Marshal(holders)
	if err == nil {
		err = g.config.Directory.WriteFile(holdersFile, content)
	}
	if g.hasUnsavedHolders = err != nil; g.hasUnsavedHolders {
		g.config.Logger.Debug("cannot save the holders of the witness", "error", err)
	}
}
