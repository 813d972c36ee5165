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
      # One rule per row of the package table in docs/architecture.md: only that row
      # and the rows above it may import its packages.
      rules:
        commands:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
          deny:
            - pkg: drainless/internal/cli
            - pkg: drainless/internal/demo
            - pkg: drainless/internal/bench
            - pkg: drainless/internal/scenario
            - pkg: drainless/internal/localcluster
            - pkg: drainless/internal/simulation
            - pkg: drainless/internal/htmlreport
        controller:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
          deny:
            - pkg: drainless/internal/controller
        data-daemons:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
          deny:
            - pkg: drainless/internal/host
            - pkg: drainless/internal/store/node
        adapters:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
            - "!**/internal/{vmm,guest,vhostuser,store/pool,store/link,diskimage}/**"
          deny:
            - pkg: drainless/internal/vmm
            - pkg: drainless/internal/guest$
            - pkg: drainless/internal/guest/
            - pkg: drainless/internal/vhostuser
            - pkg: drainless/internal/store/pool
            - pkg: drainless/internal/store/link
            - pkg: drainless/internal/diskimage
        connections:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
            - "!**/internal/{vmm,guest,vhostuser,store/pool,store/link,diskimage}/**"
            - "!**/internal/{transport,frame,pki,fault,nodelink,apiclient}/**"
          deny:
            - pkg: drainless/internal/transport
            - pkg: drainless/internal/frame
            - pkg: drainless/internal/pki
            - pkg: drainless/internal/fault
            - pkg: drainless/internal/nodelink
            - pkg: drainless/internal/apiclient
        state-machines:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
            - "!**/internal/{vmm,guest,vhostuser,store/pool,store/link,diskimage}/**"
            - "!**/internal/{transport,frame,pki,fault,nodelink,apiclient}/**"
            - "!**/internal/{handoff,blockdev,store/client,store/replica,store/engine,store/storetest}/**"
          deny:
            - pkg: drainless/internal/handoff
            - pkg: drainless/internal/blockdev
            - pkg: drainless/internal/store/client
            - pkg: drainless/internal/store/replica
            - pkg: drainless/internal/store/engine
            - pkg: drainless/internal/store/storetest
        formats:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
            - "!**/internal/{vmm,guest,vhostuser,store/pool,store/link,diskimage}/**"
            - "!**/internal/{transport,frame,pki,fault,nodelink,apiclient}/**"
            - "!**/internal/{handoff,blockdev,store/client,store/replica,store/engine,store/storetest}/**"
            - "!**/internal/{inflight,virtqueue,virtioblk,guestmem,store/wire,vdisk,backup}/**"
          deny:
            - pkg: drainless/internal/inflight
            - pkg: drainless/internal/virtqueue
            - pkg: drainless/internal/virtioblk
            - pkg: drainless/internal/guestmem
            - pkg: drainless/internal/store/wire
            - pkg: drainless/internal/vdisk
            - pkg: drainless/internal/backup
        history:
          files:
            - "**/internal/**"
            - "!$test"
            - "!**/internal/{cli,demo,bench,scenario,localcluster,simulation,htmlreport}/**"
            - "!**/internal/controller/**"
            - "!**/internal/{host,store/node}/**"
            - "!**/internal/{vmm,guest,vhostuser,store/pool,store/link,diskimage}/**"
            - "!**/internal/{transport,frame,pki,fault,nodelink,apiclient}/**"
            - "!**/internal/{handoff,blockdev,store/client,store/replica,store/engine,store/storetest}/**"
            - "!**/internal/{inflight,virtqueue,virtioblk,guestmem,store/wire,vdisk,backup}/**"
            - "!**/internal/history/**"
          deny:
            - pkg: drainless/internal/history
        etcd:
          files:
            - "**/internal/**"
            - "!**/internal/controller/**"
          deny:
            - pkg: go.etcd.io
              desc: the data path must work without a controller
        checker:
          files:
            - "**/internal/history/**"
          list-mode: lax
          allow:
            - drainless/internal/clock
            - drainless/internal/history
          deny:
            - pkg: drainless/
              desc: the checker imports nothing that it checks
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
