# 200 Linux guests on one bridge across the machines. Each source is powered off the moment that it is safe.
# The clients' rates are low, because an emulated guest needs a core for the default ones.
cluster: {hosts: 60, store_nodes: 6, controllers: 3}
vms:
  - {name: linux, vmm: qemu, count: 200, memory: 256MiB, queues: 2, iops: 50,
     client: {connections: 32, requests: 100, datagrams: 100, heartbeat: 10ms}}
storage: {latency: 10ms}
wave: {warmup: 10s, evacuate: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], rounds: 6, concurrency: 10, reboot: 1s}
