# echo.yaml with four vCPUs, which translate the code of the guest in parallel after a migration.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 256MiB, queues: 4, queue_depth: 128, iops: 500}
wave: {rounds: 200, interval: 500ms}
