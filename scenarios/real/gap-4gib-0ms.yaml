# The guest gap on fast storage. A closed loop would only saturate the emulated CPUs.
# The client is light, because 7,300 IOPS at 140 ms leave an emulated guest little CPU time.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 4GiB, queues: 4, queue_depth: 256, iops: 2000, read_ratio: 0,
     client: {requests: 100, datagrams: 0}}
storage: {latency: 0ms}
wave: {rounds: 20, interval: 500ms}
