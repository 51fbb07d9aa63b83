version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - intrange
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/keysweep/keysweep
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  build-tags: [browser, deploy, minio]
  allow-parallel-runners: true
