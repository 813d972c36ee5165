# The guest gap with 1,024 writes pending.
# The client is light, because 7,300 IOPS at 140 ms leave an emulated guest little CPU time.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 256MiB, queues: 4, queue_depth: 256, iops: 0, read_ratio: 0,
     client: {requests: 100, datagrams: 0}}
storage: {latency: 2s}
wave: {rounds: 100, interval: 500ms}
