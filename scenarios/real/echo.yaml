# A Linux guest under disk load, with 32 connections, a 1 kHz datagram stream and a 1 ms heartbeat.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 256MiB, queues: 2, queue_depth: 128, iops: 500}
wave: {rounds: 200, interval: 500ms}
