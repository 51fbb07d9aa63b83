//go:build deploy

package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// unpackedImage is an OCI runtime bundle.
type unpackedImage struct {
	rootPath string
	// Process is the entry point with its default arguments.
	Process struct {
		Args, Env []string
		User      struct{ UID, GID uint32 }
	}
}

// unpackImage uses umoci, which checks the layout and the digests and shares no code with the image's builder.
func unpackImage(t *testing.T, archivePath string) (image unpackedImage) {
	layoutPath, bundlePath := t.TempDir(), filepath.Join(t.TempDir(), "bundle")
	runCommand(t, newCommand(t.Context(), "tar", "-xf", archivePath, "-C", layoutPath), "")
	tag := runCommand(t, newCommand(t.Context(), "umoci", "list", "--layout", layoutPath), "")
	runCommand(t, newCommand(t.Context(), "umoci", "unpack", fmt.Sprint("--rootless=", os.Geteuid() != 0), "--image", layoutPath+":"+tag, bundlePath), "")
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(bundlePath, "config.json"))), &image))
	require.NotZero(t, image.Process.User.UID, "the image must not run as root")
	image.rootPath = filepath.Join(bundlePath, "rootfs")
	return image
}

// newCommand runs the entry point as the image's user, with the image as its root directory.
func (i unpackedImage) newCommand(t *testing.T, extraEnv []string, args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), i.Process.Args[0], args...)
	command.Env, command.Dir = slices.Concat(i.Process.Env, extraEnv), "/"
	user := i.Process.User
	command.SysProcAttr = &syscall.SysProcAttr{Chroot: i.rootPath, Credential: &syscall.Credential{Uid: user.UID, Gid: user.GID, NoSetGroups: os.Geteuid() != 0}}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: int(user.UID), HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: int(user.GID), HostID: os.Getegid(), Size: 1}}
	}
	return command
}

type httpProbe struct {
	HTTPGet struct{ Path string } `yaml:"httpGet"`
}

type containerSpec struct {
	Args           []string
	Env            []struct{ Name string }
	StartupProbe   httpProbe `yaml:"startupProbe"`
	LivenessProbe  httpProbe `yaml:"livenessProbe"`
	ReadinessProbe httpProbe `yaml:"readinessProbe"`
}

// readExampleContainer returns the container of the StatefulSet example, with the values of the flags in replacements replaced.
func readExampleContainer(t *testing.T, replacements map[string]string) containerSpec {
	var statefulSet struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []containerSpec }
			}
		}
	}
	_, document, _ := strings.Cut(readFile(t, "../deploy/statefulset.yaml"), "\n---\n")
	require.NoError(t, yaml.Unmarshal([]byte(document), &statefulSet))
	container := statefulSet.Spec.Template.Spec.Containers[0]
	for flag, value := range replacements {
		index := slices.IndexFunc(container.Args, func(arg string) bool { return strings.HasPrefix(arg, flag+"=") })
		require.GreaterOrEqual(t, index, 0, "the example has no %s", flag)
		container.Args[index] = flag + "=" + value
	}
	return container
}

func TestReleaseImageAnnouncesAsStatefulSet(t *testing.T) {
	t.Parallel()
	image, server := unpackImage(t, findReleaseFile(t, ".oci.tar")), startServer(t, wanProtocol)
	container := readExampleContainer(t, map[string]string{
		"--bootstrap": server.serverAddr, "--listen": loopbackAddr, "--api": "127.0.0.1:0", "--announce-addr": "/ip4/127.0.0.1/tcp/8080/http",
	})
	secrets := []string{"KEYSWEEP_GATEWAY_CHECK_PERIOD=0"} // The test runs no gateway.
	for _, variable := range container.Env {
		secrets = append(secrets, variable.Name+"=secret-of-"+variable.Name)
	}
	startNode := func() (*process, []string) {
		return startProcess(t, image.newCommand(t, secrets, container.Args...), `keysweep ready api=(\S+) peer=(\S+) `)
	}
	node, ready := startNode()
	for _, probe := range []httpProbe{container.StartupProbe, container.LivenessProbe, container.ReadinessProbe} {
		waitUntil(t, func(c *assert.CollectT) {
			response, err := http.Get(ready[0] + probe.HTTPGet.Path)
			require.NoError(c, err)
			defer response.Body.Close()
			require.Equal(c, http.StatusOK, response.StatusCode, probe.HTTPGet.Path)
		})
	}
	key := generateKeys(t, 1, multihash.SHA2_256)[0]
	runCommand(t, image.newCommand(t, secrets, "provide", "--api", ready[0], key.String()), "")
	id, err := peer.Decode(ready[1])
	require.NoError(t, err)
	server.waitForRecords(t, id, key)
	runCommand(t, image.newCommand(t, secrets, "backup", "--api", ready[0], "/var/lib/keysweep/backup"), "")

	node.stop(t)
	_, ready = startNode()
	require.Equal(t, id.String(), ready[1])
	require.Equal(t, key.String(), runCommand(t, image.newCommand(t, secrets, "keys", "--api", ready[0]), ""))
	require.Contains(t, readFile(t, filepath.Join(image.rootPath, "etc/ssl/certs/ca-certificates.crt")), "BEGIN CERTIFICATE")
}
