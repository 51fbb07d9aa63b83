#!/usr/bin/env bash
# Makes kubo/go.mod require the library at a commit of this repository, and tidies it.
# A checkout builds with the library beside it, through go.work. "go get" and "go install"
# use the required commit, so run this and commit the result before the plugin is published.
# Usage: kubo/pin-library.sh [COMMIT]
set -euo pipefail
cd "$(dirname "$0")"

readonly module=github.com/keysweep/keysweep
commit=$(git rev-parse --verify "${1:-HEAD}^{commit}")
clone=$(mktemp -d)
trap 'rm -rf "$clone"' EXIT
git clone --quiet --no-checkout "file://$(git rev-parse --show-toplevel)" "$clone"
git -C "$clone" branch --quiet --force pinned "$commit"

# git redirects the module's URL to the clone. Without "direct", go does not ask the real host about the prefixes of the module path.
module_proxy=$(go env GOPROXY)
export GOWORK=off GOPROXY=${module_proxy%[,|]direct} GOPRIVATE=${module%/*}
export GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$clone.insteadOf" GIT_CONFIG_VALUE_0=https://$module
version=$(cd "$clone" && go list -m -f '{{.Version}}' "$module@$commit")
go mod edit -require "$module@$version"
go mod tidy
