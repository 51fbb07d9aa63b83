#!/usr/bin/env bash
# Checks the promises of a cluster with real members against MinIO, on loopback. Needs minio on PATH; conda-forge has it as minio-server.
set -euo pipefail
cd "$(dirname "$0")/.."

go test -count=1 -tags minio -run '^TestMinIO' ./internal/sim/localcluster "$@"
