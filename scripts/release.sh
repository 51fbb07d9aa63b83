#!/usr/bin/env bash
# Builds an archive of keysweep and keysweep-sim for each platform, and SHA256SUMS.
# Usage: [OUTPUT_DIRECTORY=dist] scripts/release.sh [GOOS/GOARCH]...
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${OUTPUT_DIRECTORY:-$repository/dist}
version=$(git -C "$repository" describe --tags --match 'v*' --always --dirty)
(($#)) || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
for platform; do
  name=keysweep-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -C "$repository" -trimpath -buildvcs=true -ldflags=-s -o "$staging_directory/$name/" ./cmd/...
  cp -R "$repository"/{LICENSE,README.md,deploy,docs,scenarios} "$staging_directory/$name/"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
shasum -a 256 "keysweep-$version"-*.tar.gz >SHA256SUMS
