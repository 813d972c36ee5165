# A few blocks are overwritten while earlier writes to them are delayed. Each mutation must fail on this load.
seed: 105
cluster: {hosts: 2}
vms: [{count: 3, hosts: [0], memory: 8MiB, disk_size: 128KiB, queues: 2, queue_depth: 16, block_sizes: {4KiB: 0.7, 12KiB: 0.3}}]
storage: {latency: 10ms, tail: {probability: 0.2, min: 50ms, max: 300ms}}
wave: {warmup: 500ms, rounds: 2, concurrency: 3}
faults: [{phase: precopy, action: delay, target: source, peer: store/all, latency: 700ms, duration: 300ms}]
