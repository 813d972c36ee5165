# PostgreSQL serves pgbench -S while two connections commit to slow storage.
cluster: {hosts: 2}
vms:
  - {name: postgresql, vmm: qemu, memory: 512MiB, queues: 4, client: {pgbench: select-only, connections: 32, requests: 50}}
storage: {latency: 500ms}
wave: {warmup: 15s, rounds: 100, interval: 1s}
