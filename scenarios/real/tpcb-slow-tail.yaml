# pgbench's default script on storage with a slow tail.
cluster: {hosts: 2}
vms:
  - {name: postgresql, vmm: qemu, memory: 512MiB, queues: 4, client: {pgbench: tpcb-like, connections: 32, requests: 25}}
storage: {latency: 5ms, tail: {probability: 0.02, min: 200ms, max: 2s}}
wave: {warmup: 15s, rounds: 100, interval: 1s}
