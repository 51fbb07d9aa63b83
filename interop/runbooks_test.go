//go:build deploy

package interop

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var previousExecutable = flag.String("previous", "", "`path` of the keysweep from which the runbook upgrades (default: the release's own)")

// mixedFleet is a gateway, a daemon that announces it, and a Kubo node, all from the release archive.
type mixedFleet struct {
	t             *testing.T
	releasePath   string
	network       *serverNetwork
	gateway, kubo *kuboNode
	daemon        *runbookHost
	// daemonSettings is the part of the config file that all daemons share.
	daemonSettings string
}

// exportedFile is a file on the gateway, with its CAR file in the daemon's /srv/cars.
type exportedFile struct {
	addedFile
	carPath string
}

// TestReleaseRunbooks runs the shell blocks of the released docs/runbooks.md.
func TestReleaseRunbooks(t *testing.T) {
	t.Parallel()
	releasePath, network := unpackRelease(t), startServerNetwork(t, lanProtocol)
	releasedExecutable := filepath.Join(releasePath, "keysweep")
	runSubtest := func(name, executablePath string, followRunbooks func(*testing.T, *mixedFleet)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			followRunbooks(t, startMixedFleet(t, releasePath, executablePath, network))
		})
	}
	runSubtest("lost disk", releasedExecutable, followLostDiskRunbook)
	runSubtest("lost machine", releasedExecutable, followLostMachineRunbook)
	runSubtest("content", releasedExecutable, followContentRunbooks)
	runSubtest("upgrade", cmp.Or(*previousExecutable, releasedExecutable), followUpgradeRunbook)
}

func startMixedFleet(t *testing.T, releasePath, executablePath string, network *serverNetwork) *mixedFleet {
	f := &mixedFleet{t: t, releasePath: releasePath, network: network}
	f.gateway = newReleasedKuboNode(t, f.releasePath).start("--offline")
	gatewayURL, err := url.Parse(readFile(t, filepath.Join(f.gateway.repoPath, "gateway")))
	require.NoError(t, err)
	f.daemonSettings = fmt.Sprintf("bootstrap: %s\nprotocol: %s\nannounce-addr: /ip4/127.0.0.1/tcp/%s/http", formatAddr(f.network.getBootstrapHost()), lanProtocol, gatewayURL.Port())
	f.daemon = installHost(t, f.releasePath, executablePath, f.daemonSettings)
	f.kubo = newReleasedKuboNode(t, f.releasePath)
	f.kubo.run("config", "--json", "Plugins.Plugins.keysweep.Config", fmt.Sprintf(`{"API": "127.0.0.1:0", "APIToken": %q}`, fleetToken))
	f.startKubo()
	return f
}

// startKubo starts the Kubo node, and sets the daemon's variables KUBO and FLEET.
func (f *mixedFleet) startKubo() {
	f.kubo.start("--routing=dhtclient").connectTo(formatAddr(f.network.getBootstrapHost()))
	address := regexp.MustCompile(`keysweep API server listening on http://(\S+)`).FindStringSubmatch(f.kubo.daemon.readLog(f.t))[1]
	f.daemon.variables["KUBO"], f.daemon.variables["FLEET"] = address, f.daemon.getAPIAddress()+","+address
}

func (f *mixedFleet) exportFile() exportedFile {
	file := exportedFile{addedFile: f.gateway.addFile()}
	file.carPath = f.daemon.relocatePaths("/srv/cars/" + file.root.String() + ".car")
	content, err := f.gateway.newCommand("dag", "export", file.root.String()).Output()
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(file.carPath, content, 0o600))
	return file
}

// selectFile makes file the subject of the runbooks.
func (f *mixedFleet) selectFile(file exportedFile) {
	f.daemon.variables["CID"], f.daemon.variables["CAR"], f.daemon.variables["BLOCKS"] = file.root.String(), file.carPath, file.carPath
}

func (f *mixedFleet) takeDownFile(file exportedFile) {
	f.selectFile(file)
	blocks := f.daemon.readRunbook("A take-down", 2)
	f.daemon.runScript(blocks[0])
	require.Contains(f.t, f.daemon.checkScript(f.t, blocks[1], 3), "records expire by")
}

// waitForKeyCount waits until the node at address has expected keys, all of which can be found and fetched.
func (f *mixedFleet) waitForKeyCount(address string, expected int) {
	f.t.Helper()
	f.daemon.waitForOutput("keysweep stats --api "+address, 0, fmt.Sprintf(`(?s)^keeping up.*\nkeys +%d saved`, expected))
	f.daemon.waitForOutput("keysweep verify --fetch --api "+address, 0, "")
}

func followContentRunbooks(t *testing.T, f *mixedFleet) {
	host, kept, denied := f.daemon, f.exportFile(), f.exportFile()

	diagnosis := host.readRunbook("A CID cannot be fetched", 2)
	f.selectFile(kept)
	host.waitForOutput(diagnosis[0], 3, `(?s)saved +no.*saved +no`)
	host.runScript(`keysweep dataset sync /srv/cars; keysweep provide --priority "$CID"; keysweep resend "$CID"; keysweep remove "$CID"`)
	host.waitForOutput(diagnosis[0], 0, `fetched +yes`)
	host.waitForOutput(diagnosis[1], 0, "")
	host.variables["CID"] = f.kubo.addFile().leaf.String()
	host.waitForOutput(diagnosis[0], 0, `(?s)saved +no.*fetched +yes`)

	f.selectFile(denied)
	f.gateway.run("pin", "rm", denied.root.String())
	f.gateway.run("block", "rm", denied.leaf.String())
	host.waitForOutput(diagnosis[0], 0, `fetched +yes`)
	host.waitForOutput(diagnosis[1], 3, denied.leaf.String())

	f.takeDownFile(denied)
	f.kubo.run("dag", "import", denied.carPath)
	f.kubo.run("routing", "reprovide")
	host.runScript(`touch "$CAR"; keysweep dataset sync /srv/cars`)
	for _, address := range strings.Split(host.variables["FLEET"], ",") {
		require.Contains(t, host.checkScript(t, "keysweep status --api "+address+" "+denied.leaf.String(), 3), "denied")
	}
	f.waitForKeyCount(`"$KEYSWEEP_API"`, fileBlockCount)

	moved, addition := f.exportFile(), host.readRunbook("Adding a node", 3)
	host.runScript("keysweep dataset sync /srv/cars")
	newHost := installHost(t, f.releasePath, filepath.Join(f.releasePath, "keysweep"), f.daemonSettings)
	host.variables["NEW"] = newHost.getAPIAddress()
	host.variables["FLEET"] += "," + host.variables["NEW"]
	host.waitForOutput(addition[0], 0, "3 of 3 nodes keeping up")
	f.selectFile(moved)
	newHost.variables["CAR"] = moved.carPath
	newHost.runScript(`cp "$CAR" /srv/cars/; ` + addition[1])
	host.runScript(addition[2] + `; rm "$CAR"`)
	newHost.runScript("keysweep dataset sync /srv/cars")
	f.network.waitForRecord(t, host.getPeerID(), kept.leaf)
	f.waitForKeyCount(`"$NEW"`, fileBlockCount)
	f.waitForKeyCount(`"$KEYSWEEP_API"`, fileBlockCount)

	host.runScript(host.readRunbook("Beside an IPNI publisher", 1)[0])
	f.waitForKeyCount(`"$KEYSWEEP_API"`, 1)

	prometheus := startPrometheus(t)
	kuboAPI := strings.Split(readFile(t, filepath.Join(f.kubo.repoPath, "api")), "/")
	prometheus.setTargets(map[string]string{"kubo-a": fmt.Sprintf("http://%s:%s/debug/metrics/prometheus", kuboAPI[2], kuboAPI[4])})
	prometheus.waitForSeries("keysweep_denied_keys > 0 and keysweep_strategy_sync_failed == 0")
	prometheus.waitForAlerts()
}

func followLostDiskRunbook(t *testing.T, f *mixedFleet) {
	host, originalID := f.daemon, f.daemon.getPeerID()
	blocks := host.readRunbook("A lost disk", 6)
	restore, repair, reviewDenials, reviewDatasets, catchUp := blocks[0], blocks[1], blocks[2]+"\n"+blocks[3], blocks[4], blocks[5]
	_, denied, deleted := f.exportFile(), f.exportFile(), f.exportFile()
	host.variables["BACKUP"], host.variables["LIST"] = filepath.Join(t.TempDir(), "backup"), "list.txt"
	// The backup denies a plain key that is allowed and provided later.
	host.runScript("echo " + f.gateway.addFile().leaf.String() + ` > "$LIST"; keysweep deny "$LIST"`)
	host.runScript("keysweep dataset replace maps " + f.gateway.addFile().leaf.String())
	host.runScript(`keysweep dataset sync /srv/cars; keysweep backup "$BACKUP"; keysweep allow "$LIST"; keysweep provide "$LIST"; keysweep dataset remove maps`)
	f.takeDownFile(denied)
	require.NoError(t, os.Remove(deleted.carPath))
	f.exportFile()

	host.runScript("stop_service KILL; rm -r /var/lib/keysweep/*; systemctl start keysweep")
	require.NotEqual(t, originalID, host.getPeerID())
	host.runScript(restore)
	require.Equal(t, originalID, host.getPeerID())
	host.runScript(reviewDenials)
	require.Equal(t, "1\tmaps", host.runScript(reviewDatasets))
	host.runScript("keysweep dataset remove maps")
	host.runScript("set +e; LIST=missing.txt\n" + catchUp + "\ntrue")
	require.Contains(t, host.runScript("keysweep stats"), "stale")
	host.runScript(catchUp)
	f.waitForKeyCount(`"$KEYSWEEP_API"`, 2*fileBlockCount+1)

	host.runScript("systemctl stop keysweep; rm /var/lib/keysweep/keystore/log/*.wal")
	require.Contains(t, host.checkScript(t, "systemctl start keysweep", 1), "repair")
	host.runScript(repair)
	host.runScript(reviewDenials)
	require.Empty(t, host.runScript("cat allowed.txt"))
	host.runScript(catchUp)
	require.Equal(t, originalID, host.getPeerID())
	f.waitForKeyCount(`"$KEYSWEEP_API"`, 2*fileBlockCount+1)

	kuboFile := f.kubo.addFile()
	f.kubo.daemon.stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(f.kubo.repoPath, "keysweep")))
	f.startKubo()
	host.runScript(`keysweep deny --api "$KUBO" takedowns.txt`)
	host.waitForOutput(`keysweep verify --fetch --api "$KUBO" `+kuboFile.leaf.String(), 0, "")
}

func followUpgradeRunbook(t *testing.T, f *mixedFleet) {
	host, originalID := f.daemon, f.daemon.getPeerID()
	blocks := host.readRunbook("Upgrade and rollback", 2)
	kept, removed := f.exportFile(), f.exportFile()
	host.runScript("keysweep provide /srv/cars/*.car")
	f.network.waitForRecord(t, originalID, kept.leaf)

	host.runScript(blocks[0])
	f.waitForKeyCount(`"$KEYSWEEP_API"`, 2*fileBlockCount)
	added := f.exportFile()
	host.runScript("cd /srv/cars/; keysweep remove " + filepath.Base(removed.carPath) + "; keysweep provide " + filepath.Base(added.carPath))
	denied, early, late := f.exportFile(), f.exportFile(), f.exportFile()
	host.runScript("keysweep deny " + denied.leaf.String() + " " + removed.leaf.String())
	keysBefore := strings.Fields(host.runScript("keysweep keys"))

	// A client calls at the last moment before the service stops, and at the first one after it starts.
	host.variables["CALL_BEFORE_STOP"] = fmt.Sprintf("keysweep provide %s; keysweep remove %s", early.leaf, kept.leaf)
	host.variables["CALL_AFTER_START"] = fmt.Sprintf("keysweep provide %s; keysweep remove %s", late.leaf, added.leaf)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	host.runScript(strings.Replace(blocks[1], "127.0.0.1:5399", listener.Addr().String(), 1))
	host.variables["CALL_BEFORE_STOP"], host.variables["CALL_AFTER_START"] = "", ""
	require.Equal(t, originalID, host.getPeerID())
	require.ElementsMatch(t, append(keysBefore, early.leaf.String(), late.leaf.String()),
		append(strings.Fields(host.runScript("keysweep keys")), kept.leaf.String(), added.leaf.String()))
	host.waitForOutput("keysweep stats", 0, "^keeping up")
	host.waitForOutput("keysweep verify", 0, "")

	// A key that is allowed and provided on the previous version stays saved, if that version has denials.
	hasDenials := host.runScript("keysweep allow --help > /dev/null 2>&1 && echo yes || true") == "yes"
	if hasDenials {
		host.runScript(fmt.Sprintf("keysweep allow %[1]s; keysweep provide %[1]s", removed.leaf))
	}
	host.runScript(blocks[0])
	require.Equal(t, hasDenials, strings.Contains(host.runScript("keysweep keys"), removed.leaf.String()))
	host.runScript("keysweep remove " + removed.leaf.String())
	require.Contains(t, host.runScript("keysweep denials"), denied.leaf.String())
	f.waitForKeyCount(`"$KEYSWEEP_API"`, 2*fileBlockCount)
}

func followLostMachineRunbook(t *testing.T, f *mixedFleet) {
	lost, file := f.daemon, f.exportFile()
	replacement := installHost(t, f.releasePath, filepath.Join(f.releasePath, "keysweep"), f.daemonSettings)
	lost.variables["BACKUP"], lost.variables["LIST"] = replacement.relocatePaths("/mnt/backups/monday"), filepath.Join(replacement.rootPath, "cids.txt")
	lost.runScript(`keysweep backup "$BACKUP"; keysweep provide /srv/cars/*.car; keysweep keys > "$LIST"; systemctl stop keysweep`)

	replacement.runScript(replacement.readShellBlocks("docs/lost-machine.md", "Replace the machine", 1)[0])
	require.Equal(t, lost.getPeerID(), replacement.getPeerID())
	replacement.waitForOutput("keysweep verify "+file.leaf.String(), 0, "")
}
