# pgbench's default script on healthy storage.
cluster: {hosts: 2}
vms:
  - {name: postgresql, vmm: qemu, memory: 512MiB, queues: 4, client: {pgbench: tpcb-like, connections: 32, requests: 25}}
storage: {latency: 1ms}
wave: {warmup: 15s, rounds: 100, interval: 1s}
