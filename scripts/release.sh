#!/usr/bin/env bash
# Builds, for each platform, an archive of keysweep, keysweep-sim and Kubo with the plugin; for Linux also an OCI image; and SHA256SUMS.
# Usage: [OUTPUT_DIRECTORY=dist] scripts/release.sh [GOOS/GOARCH]...
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
version=$(git -C "$repository" describe --tags --match 'v*' --always --dirty)
commit_time=$(git -C "$repository" log -1 --format=%cI)
(($#)) || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "${OUTPUT_DIRECTORY:=$repository/dist}"
cd "$OUTPUT_DIRECTORY"

# Builds the commands of module $1 for platform $2 into directory $3.
build_commands() {
  CGO_ENABLED=0 GOOS=${2%/*} GOARCH=${2#*/} go build -C "$1" -trimpath -buildvcs=true -ldflags=-s -o "$3/" ./cmd/...
}

artifacts=()
for platform; do
  name=keysweep-$version-${platform/\//-}
  content_directory=$staging_directory/$name
  build_commands "$repository" "$platform" "$content_directory"
  build_commands "$repository/kubo" "$platform" "$content_directory"
  cp -R "$repository"/{CHANGELOG.md,LICENSE,README.md,deploy,docs,scenarios} "$content_directory/"
  tar -C "$staging_directory" -czf "$name.tar.gz" "$name"
  artifacts+=("$name.tar.gz")
  if [[ $platform == linux/* ]]; then
    go run -C "$repository/scripts/buildimage" . -executable "$content_directory/keysweep" -license "$repository/LICENSE" \
      -architecture "${platform#*/}" -version "$version" -created "$commit_time" "$PWD/$name.oci.tar"
    artifacts+=("$name.oci.tar")
  fi
  rm -r "$content_directory"
done
shasum -a 256 "${artifacts[@]}" >SHA256SUMS
printf '%s\n' "${artifacts[@]/#/$PWD/}"
