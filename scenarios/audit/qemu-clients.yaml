# Linux guests with TCP clients, one of them large enough for multifd, while agents, links and store nodes fail.
# The pause deadline is long, so that emulation on a busy machine causes no rollback.
seed: 111
cluster: {hosts: 3, store_nodes: 3, controllers: 1, index_cache_size: 64KiB}
vms:
  - {name: multifd, vmm: qemu, memory: 1GiB, dirty_rate: 8MiB, disk_size: 256MiB, queue_depth: 32, iops: 300,
     client: &client {connections: 8, requests: 100, datagrams: 100, heartbeat: 10ms}}
  - {name: one-stream, vmm: qemu, memory: 256MiB, dirty_rate: 8MiB, queue_depth: 32, iops: 300, client: *client}
  - {name: standin, memory: 8MiB, disk_size: 256KiB, queues: 2, queue_depth: 16, iops: 200}
storage: {latency: 25ms, tail: {probability: 0.05, min: 50ms, max: 400ms}}
wave: {warmup: 2s, evacuate: [0], rounds: 18, concurrency: 3, max_pause: 1s, reboot: 100ms, deadline: 300s}
faults:
  - {phase: precopy, every: 6, action: partition, target: source, peer: destination, duration: 600ms}
  - {phase: precopy, every: 13, action: kill, target: source, duration: 100ms}
  - {phase: paused, every: 7, action: pause, target: destination, duration: 1500ms}
  - {phase: paused, every: 11, action: kill, target: source, duration: 100ms}
  - {phase: commit, every: 5, action: kill, target: destination, duration: 100ms}
  - {phase: commit, every: 9, action: power_off, target: store/all, duration: 100ms}
  - {phase: replay, every: 8, action: kill, target: destination, duration: 100ms}
  - {at: 3s, action: wipe, target: store/0, duration: 200ms}
  - {at: 6s, action: kill, target: controller/all, duration: 1s}
