#!/usr/bin/env bash
# Builds the committed plugin outside the checkout from a git URL, by "go install" and
# by "go get" into another module, and starts each program on loopback.
set -euo pipefail

readonly module=github.com/keysweep/keysweep
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

commit=$(git -C "$repository" rev-parse HEAD)
git clone --quiet "file://$repository" source
git -C source checkout --quiet -B main "$commit"

# git redirects the module's URL to the clone. Without "direct", go does not ask the real host about the prefixes of the module path.
module_proxy=$(go env GOPROXY)
export GOPROXY=${module_proxy%[,|]direct} GOPRIVATE=${module%/*} GOFLAGS=-trimpath CGO_ENABLED=0
export GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$PWD/source.insteadOf" GIT_CONFIG_VALUE_0=https://$module

GOBIN=$PWD/installed go install "$module/kubo/cmd/ipfs@$commit"

mkdir custom
cp source/kubo/cmd/ipfs/main.go custom
go -C custom mod init example.org/custom
go -C custom get "$module/kubo@$commit"
go -C custom mod tidy
go -C custom build -o ipfs

# Runs in a subshell, whose exit stops the daemon.
test_program() (
  export IPFS_PATH=$PWD/$1/repository IPFS_TELEMETRY=off
  "$1/ipfs" init --profile=test >/dev/null
  "$1/ipfs" config --json Version.SwarmCheckEnabled false
  trap 'jobs -p | xargs kill; wait' EXIT
  "$1/ipfs" daemon >"$1/log" &
  for _ in {1..300}; do
    grep -q "Daemon is ready" "$1/log" && break
    sleep 0.2
  done
  "$1/ipfs" provide stat | grep "keysweep on"
)

test_program installed
test_program custom
echo "both builds of the plugin passed"
