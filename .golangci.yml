version: "2"
run:
  timeout: 15m
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - usetesting
  settings:
    depguard:
      # test/layout checks the direction of imports and what each program links.
      rules:
        etcd:
          files:
            - "**/internal/**"
            - "!**/internal/controller/**"
          deny:
            - pkg: go.etcd.io
              desc: the data path must work without a controller
        checker:
          files:
            - "**/internal/testing/history/**"
          list-mode: lax
          allow:
            - drainless/internal/platform/clock
            - drainless/internal/platform/stats
            - drainless/internal/testing/history
          deny:
            - pkg: drainless/
              desc: the checker imports nothing that it checks
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: it can crash the race detector; use virtualtime.RunTest
  exclusions:
    generated: strict
    presets:
      - std-error-handling
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [drainless]
