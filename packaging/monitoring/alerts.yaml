# Example Prometheus rules for one cluster. docs/metrics.md describes the metrics.
groups:
  - name: drainless
    rules:
      - alert: DrainlessVMPaused
        expr: max(drainless_vms{state="paused"}) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are paused by a handoff in doubt."
          runbook: operations.md#a-paused-vm
      - alert: DrainlessCopyPaused
        expr: drainless_host_copies{state="released"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has released a VM and has no answer. This works without a controller."
          runbook: operations.md#a-paused-vm
      - alert: DrainlessVMLost
        expr: max(drainless_vms{state="lost"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs have ended without a request."
          runbook: operations.md#a-dead-host
      - alert: DrainlessVMCrashed
        expr: max(drainless_vms{state="crashed"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} guests have reported a kernel panic."
          runbook: operations.md#a-crashed-or-stalled-vm
      - alert: DrainlessVMStalled
        expr: max(drainless_vms{state="stalled"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk requests of {{ $value }} VMs wait for the store."
          runbook: operations.md#a-crashed-or-stalled-vm
      - alert: DrainlessDisksStalled
        expr: drainless_host_stalled_disks > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks on {{ $labels.instance }} wait for the store ({{ $labels.reason }}). This works without a controller."
          runbook: operations.md#a-crashed-or-stalled-vm
      - alert: DrainlessVMUnreachable
        expr: max(drainless_vms{state="unreachable"}) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The hosts of {{ $value }} VMs are disconnected. If an agent is down, the disks of its guests wait."
          runbook: operations.md#a-dead-host
      - alert: DrainlessVMDisconnected
        expr: max(drainless_vms{state="disconnected"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs have a NIC that does not reach its network."
          runbook: operations.md#a-disconnected-vm
      - alert: DrainlessHostNetworkFaulty
        expr: drainless_host_networks{state=~"converging|suspect|broken"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} networks are {{ $labels.state }} on {{ $labels.instance }}."
          runbook: operations.md#a-disconnected-vm
      - alert: DrainlessWaveLostVMs
        expr: max(drainless_wave_lost_vms) > min(min_over_time(drainless_wave_lost_vms[1h]))
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "In the last hour a VM was lost on a host that a wave had touched."
          runbook: operations.md#slow-or-failing-migrations
      - alert: DrainlessHostDisconnected
        expr: max(drainless_hosts{state="disconnected"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are disconnected."
          runbook: operations.md#a-dead-host
      - alert: DrainlessNoLeader
        expr: absent(drainless_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads. Nothing can be started or moved, and only the hosts' alerts show stalled disks."
          runbook: operations.md#closed-records
      - alert: DrainlessRecordsClosed
        expr: drainless_records_open == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The leader waits for a witness or a confirmation. `cluster reconcile` gives the cause."
          runbook: operations.md#closed-records
      - alert: DrainlessControllerDisconnected
        expr: max(drainless_controllers{state="disconnected"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} controllers have no link to the leader."
          runbook: operations.md#a-node-that-does-not-connect
      - alert: DrainlessNodeRefused
        expr: max(drainless_refused_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The leader refuses a process of {{ $value }} nodes. `cluster status` gives the causes."
          runbook: operations.md#a-node-that-does-not-connect
      - alert: DrainlessNodeNotReady
        expr: drainless_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no contact with a controller."
          runbook: operations.md#a-node-that-does-not-connect
      - alert: DrainlessSegmentsWithoutQuorum
        expr: max(drainless_waiting_segments) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Requests wait for {{ $value }} segments that have no quorum."
          runbook: operations.md#a-disk-without-a-quorum
      - alert: DrainlessSegmentsDegraded
        expr: max(drainless_degraded_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments lack three complete, reachable replicas in three failure domains."
          runbook: operations.md#a-lost-store-node
      - alert: DrainlessSnapshotsFillStore
        expr: >-
          drainless_store_snapshot_bytes / drainless_store_capacity_bytes > 0.05 and
          (drainless_store_used_bytes + clamp_min(deriv(drainless_store_snapshot_bytes[15m]), 0) * 3600) / drainless_store_capacity_bytes > 0.6
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Snapshots take {{ $labels.instance }} over 60% of its capacity within an hour. See `drainless snapshot list`."
          runbook: operations.md#a-full-or-failing-store-disk
      - alert: DrainlessStoreAlmostFull
        expr: drainless_store_used_bytes / drainless_store_capacity_bytes > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 70% of its capacity."
          runbook: operations.md#a-full-or-failing-store-disk
      - alert: DrainlessStoreFullOrFailing
        expr: drainless_store_full + drainless_store_disk_failing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is full, or its disk hangs or fails."
          runbook: operations.md#a-full-or-failing-store-disk
      - alert: DrainlessCorruptBlocks
        expr: increase(drainless_store_corrupt_blocks_total[1h]) + increase(drainless_store_corrupt_metadata_total[1h]) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has read corrupt blocks."
          runbook: operations.md#a-full-or-failing-store-disk
      - alert: DrainlessPauseTooLong
        expr: histogram_quantile(0.99, sum by (le) (rate(drainless_pause_seconds_bucket[15m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 guest pause is above 100 ms."
          runbook: operations.md#slow-or-failing-migrations
      - alert: DrainlessMigrationsFailing
        expr: sum(rate(drainless_migrations_total{outcome=~"rolled_back|refused|abandoned"}[15m])) / sum(rate(drainless_migrations_total[15m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 20% of the attempts fail."
          runbook: operations.md#slow-or-failing-migrations
      - alert: DrainlessWaveHalted
        expr: max(drainless_halted_waves) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A wave has halted. `wave status` gives the cause."
          runbook: operations.md#slow-or-failing-migrations
      - alert: DrainlessWaveStalled
        expr: max(drainless_wave_remaining_vms) > 0 and sum(increase(drainless_migrations_total{outcome="completed"}[30m])) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A wave or drain has VMs left, and none has moved for 30 minutes."
          runbook: operations.md#slow-or-failing-migrations
      - alert: DrainlessCertificateExpiring
        expr: drainless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook: operations.md#an-expiring-certificate
