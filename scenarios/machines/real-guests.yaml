# 200 Linux guests on one bridge across the machines, with no wave of its own. Run with --control --external-faults,
# and start waves with `drainless wave start`. An emulated guest needs 0.8 cores for this load, so give each host 8.
cluster: {hosts: 60, store_nodes: 6, controllers: 3}
vms:
  - {name: linux, vmm: qemu, count: 200, memory: 256MiB, queues: 2, iops: 50,
     hosts: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24,
             25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49],
     client: {connections: 32, requests: 100, datagrams: 100, heartbeat: 10ms}}
storage: {latency: 10ms}
