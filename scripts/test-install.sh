#!/usr/bin/env bash
# Installs the committed version outside the checkout, from a release archive and
# by "go install" from a git URL, and runs the main job with each installation.
# Also tests the release's ipfs and, on Linux, its image, which needs umoci.
set -euo pipefail

readonly module=github.com/keysweep/keysweep
readonly loopback=/ip4/127.0.0.1/tcp/0
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Repeats a command until it succeeds, for about 30 s.
wait_until() {
  for _ in {1..150}; do
    "$@" >/dev/null 2>&1 && break
    sleep 0.2
  done
  "$@"
}

# Prints the value of field $2 of the ready line in file $1.
read_ready_field() {
  wait_until grep -o " $2=[^ ]*" "$1" | cut -d= -f2
}

# Runs in a subshell, whose exit stops the servers.
test_installation() (
  cd "$1"
  ./keysweep --version | grep 'version v[0-9]'
  ./keysweep-sim demo

  trap 'jobs -p | xargs kill; wait' EXIT
  ./keysweep peer --data-dir peer --listen $loopback >peer.out &
  bootstrap=$(read_ready_field peer.out listen)/p2p/$(read_ready_field peer.out peer)
  ./keysweep serve --data-dir node --listen $loopback --api 127.0.0.1:0 --bootstrap "$bootstrap" >node.out &
  api=$(read_ready_field node.out api)
  ./keysweep provide --api "$api" bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  wait_until ./keysweep verify --api "$api"
)

commit=$(git -C "$repository" rev-parse HEAD)
git clone --quiet "file://$repository" source
git -C source checkout --quiet -B main "$commit"

OUTPUT_DIRECTORY=$PWD/dist source/scripts/release.sh "$(go env GOOS)/$(go env GOARCH)"
(cd dist && shasum -c SHA256SUMS)
mkdir from-archive
tar -xzf dist/*.tar.gz -C from-archive --strip-components 1
go -C "$repository/interop" test -count=1 -tags deploy -run '^TestRelease' -release "$PWD/dist"

# git redirects the module's URL to the clone. The build flags are the release's, so the build cache is shared.
# Without "direct", go does not ask the real host about the prefixes of the module path.
module_proxy=$(go env GOPROXY)
GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1 \
  GIT_CONFIG_KEY_0="url.file://$PWD/source.insteadOf" GIT_CONFIG_VALUE_0=https://$module \
  GOPROXY=${module_proxy%[,|]direct} GOPRIVATE=${module%/*} GOBIN=$PWD/from-git CGO_ENABLED=0 \
  go install -trimpath "$module/cmd/...@$commit"

rm -rf source
test_installation from-archive
test_installation from-git
echo "both installations passed"
