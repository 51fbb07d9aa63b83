#!/bin/sh
# Usage: scripts/build-corrected-upstream.sh OUTPUT
#
# Builds keysweep-sim against a corrected copy of go-libp2p-kad-dht. As shipped,
# SweepingProvider assigns a region's keys with a peer trie that is rooted at
# the region's prefix and a key trie that is rooted at depth 0. The copy
# rebuilds the peer trie at depth 0.
set -eu

output=${1:?usage: $0 OUTPUT}
module=github.com/libp2p/go-libp2p-kad-dht
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

go mod download "$module"
cp -R "$(go list -m -f '{{.Dir}}' "$module")" "$work_directory/dht"
chmod -R u+w "$work_directory/dht"

source_file=$work_directory/dht/provider/internal/keyspace/trie.go
sed 's/^func AllocateToKClosest\[.*{$/& dests = rebuildAtDepthZero(dests)/' "$source_file" >"$work_directory/trie.go"
grep -q rebuildAtDepthZero "$work_directory/trie.go"
cat "$work_directory/trie.go" - >"$source_file" <<'GO'

func rebuildAtDepthZero[K kad.Key[K], V any](subtrie *trie.Trie[K, V]) *trie.Trie[K, V] {
	rebuilt := trie.New[K, V]()
	rebuilt.AddMany(AllEntries(subtrie, zeroKey)...)
	return rebuilt
}
GO

cp go.mod go.sum "$work_directory"
go mod edit -replace "$module=$work_directory/dht" "$work_directory/go.mod"
go build -modfile "$work_directory/go.mod" -o "$output" ./cmd/keysweep-sim
