#!/usr/bin/env bash
# Type-checks the status page's scripts and tests the page in a browser. Needs npx and chromium on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

npx --yes --package typescript@5.9.3 tsc --noEmit --allowJs --checkJs --strict --target es2022 internal/app/httpapi/page/*.js
go test -tags browser -run '^TestPage' ./internal/app/httpapi
