package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestPeersDoNotLearnTheAddressOfADrill(t *testing.T) {
	server, _ := setServeEnvironment(t)
	owner, backupDirectory := startNode(t), filepath.Join(t.TempDir(), "backup")
	requireResult(t, runCommand(t, "", "backup", "--api", owner.api, backupDirectory), 0)
	id, err := peer.Decode(owner.peerID)
	require.NoError(t, err)
	owner.stop()
	drill := startNode(t, "--data-dir", backupDirectory)
	var violation error
	for deadline := time.Now().Add(30 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if strings.Contains(fmt.Sprint(server.Host().Peerstore().Addrs(id)), drill.listenAddr) {
			violation = fmt.Errorf("the peer has the drill's address %s for the node", drill.listenAddr)
		}
	}
	expectfail.Check(t, "KB18", violation)
}
