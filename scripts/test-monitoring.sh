#!/usr/bin/env bash
# Tests the alert rules and the dashboard's queries against a running node. Needs prometheus and promtool on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

go build -o bin/interop/keysweep ./cmd/keysweep
go -C interop test -count=1 -tags deploy -run '^TestMonitoring' "$@"
