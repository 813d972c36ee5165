# The benchmark: detailed rules

The edge cases and constants behind `docs/development/benchmark.md`, as of commit 1f105c2. The code is the authority.

## Stages of a run

1. Start the nodes, create the VMs and prefill their disks, with no injected latency.
2. Apply the storage latency, start the workloads and warm up.
3. Run the rounds and the faults. This is the measured interval.
4. Keep the load on until 2 s after the last host was emptied, which completes the last I/O stall window.
5. Undo any fault that is still in force, and lift the latency.
6. Let every guest finish its requests, read its written blocks back and verify its memory.
7. Stop everything, check the history and compute the figures.

After a failed wave the run continues at step 5, so its history is still checked. A run that fails, or
in which a node crashed, keeps the node logs and prints their directory. Ctrl-C leaves nothing behind.

## Report

A distribution is `{"count", "p50", "p99", "p999", "max"}`. Every key is present in every report.
Histories defines the violations. Percentiles are by nearest rank, and the type `Report` in `internal/testing/bench` has the remaining keys.

| Key | Meaning |
|---|---|
| `version`, `scenario`, `seed`, `handoff`, `control` | The report format, and what was run. |
| `valid`, `invalid_reasons`, `warnings` | See Validity. A violation does not make a run invalid. |
| `violations`, `violation_examples` | Counts of `lost_write`, `stale_read`, `duplicate_completion`, `missing_completion`, `stale_write_accepted`, `dual_run`, `memory_mismatch` and `lost_guest`. |
| `requests_checked`, `guest_io_errors` | From the guests' records. |
| `stale_writes_rejected`, `replica_writes_checked` | From the replicas. The second is 0 if they kept no records. |
| `guests_lost`, `requests_lost_with_guest` | Guests that a `power_off` ended, and their pending requests. |
| `hosts` | Evacuations `requested` and `emptied`. |
| `handoffs` | Attempts: `attempted`, and by outcome `completed`, `rolled_back`, `refused`, `cancelled` and `abandoned`. `in_doubt` and `exempt` overlap those. Also `peak_open`, `peak_paused`, completions `per_minute`, `bytes_sent`, `frames_forwarded`, `frames_dropped`, and `max_sent_ratio`: the most bytes of one attempt over its VM's memory. |
| `failed_attempt_reasons` | Why non-exempt attempts rolled back or were refused, with ids replaced by `N`. |
| `pause_ms`, `pause_all_ms` | From the guest's last step to its next one on whichever host, by the guest's clock, failed attempts too. Only the second includes exempt attempts. |
| `pause_phases_ms` | The source's timing of completed, non-exempt pauses: `stop`, `transfer`, `load`, `commit` and their `total`, which includes the reply from the destination. |
| `pause_sent_bytes`, `precopy_rounds`, `host_round_trip_ms` | Of the same attempts. The round trip is the shortest one before the pause. |
| `time_to_hold_ms` | Of the same attempts: from the first step on the destination until it held every disk. |
| `pause_start_spread_ms`, `pause_start_spread_p995_ms` | The shortest interval that has the starts of all synchronized pauses of a round, and of 99.5% of them. |
| `paused_after_heal_max_ms` | The longest time that a guest stayed paused after the fault that exempts its attempt had ended. |
| `io_stall_ms`, `io_stall_non_exempt_ms` | Per attempt, the longest time for which a disk had a read or write due and completed none, from 1 s before the pause until 2 s after it or the first completion. A control run samples 3 s windows. |
| `io_stall_brownout_ms` | The same, from Prepare up to that window. |
| `carried_requests`, `carried_latency_ms` | Requests taken and not completed at a pause. Far fewer than the usual depth would mean a hidden drain. `handoffs.completions_forwarded` of the `handoffs.requests_carried` did not wait for their replay on a destination. |
| `request_latency_ms`, `requests_over_200ms` | All requests, from their scheduled time, through pauses and full queues. |
| `bystander_latency_ms` | Requests of VMs that were not migrating. |
| `iops`, `duration_s` | Completions per second over the measured interval, and its length. |
| `iops_before`, `iops_recovery_ms` | The rate in the second half of the warmup, and the time from the last resume until it was back at 90% of that, or null. |
| `guest_progress_ratio`, `throttling` | Guest steps per second while migrating over the rate before; the throttled `attempts` and the `max_fraction` of vCPU time taken. |
| `guest_gap_ms`, `client_timeouts` and others | The figures of real guests. |
| `groups` | The guests' figures for each VM group. |
| `faults`, `fault_log`, `exemptions_known` | How often each fault `fired`, and the injector's log, in seconds from the wave's start. |
| `record_confirmations` | How often the leader asked for `cluster reconcile --confirm`, which the benchmark then runs. |
| `unexpected_exits`, `log_directory` | Crashes that no fault caused, by node, and where the logs were kept. |
| `cpu_seconds` | CPU time of `host`, `store`, `controller` and `guest` processes in the measured interval. |
| `resources` | A sample every 10 s of the measured interval, with its `time_s` and, for each of the `roles`, the daemons' anonymous `memory_bytes`, their `descriptors`, and the `file_bytes` of their data or runtime directories. The summary of a run of 70 s or more has the peak of each quarter, and the HTML report plots them. |
| `real_processes`, `simulated_nodes` | Node and guest counts. The second are all zero. |
| `hardware`, `store_file_system`, `store_cpus` | Each machine with its nodes and, by role, their `settings`: `test_build`, `gomaxprocs`, `cpus` and added `flags`. What the store ran on. |

### Faults from outside

`--external-faults` declares that something else will cut power, partition the network, slow a disk or
move a clock. The benchmark then waits up to ten minutes longer for progress, and cold-starts and counts
every lost guest. It cannot know which attempts those faults hit, so `exemptions_known` is false,
`pause_ms` includes them, and the rules on failed attempts and on synchronized pauses only warn.

After a machine has lost power, start the same command on it again.

- Its hosts come back with no guests.
- Its store nodes and controllers come back with what `--store-directory` has kept, or else empty.
- `--history` must be given, on storage that keeps unsynced writes through the fault, since records are
  not synced. Without them the checker cannot account for the machine's guests.
- Machine 0 continues from a checkpoint in its `--history`, and repeats the round that it was in.

## Separate machines

Machine 0 runs the wave, collects the histories and writes the report. The other machines exit with its
verdict, or after ten minutes without a call from it. They serve it a mutual-TLS API
(`internal/testing/bench/benchpb`) that has the scenario's fault actions, the stages of its real guests and the history transfer, and accepts no
path or command.

A pause that ends on another machine is timed by the source, until it hears of the guest's first step.
Exemptions and the measured interval rely on the machines' wall clocks, so keep them synchronized;
`hardware[].clock_offset_ms` shows how well they were.

An entry of `--machines` is an IP address or DNS name, alone for all roles, with roles such as
`=host+store`, or with `=none`. The nodes of a role are dealt in turn to the machines that have it. If
three or more machines have store nodes, each machine is one failure domain. Every process listens on its
machine's address, on consecutive ports from `--base-port` (7600): one for the benchmark, two for each
node of the scenario and a third for each controller.

## Faults

Faults may overlap. A node is down until the last fault or reboot that took it down has ended, and it
starts with the link faults and the storage latency that are then in force.

## Figures

Each attempt has a window from its start until 2 s after its end, or until the VM's next attempt. A control run has
windows of 3 s. A request belongs to the window in which it was due, and its latency counts from then, also if it was never sent. Times are rounded
up to three digits. The report has these keys for all real guests, and for each group.

| Key | Meaning |
|---|---|
| `guest_gap_ms` | Per window, the longest time between two heartbeats, as the client received them. |
| `client_longest_request_ms` | Per window. |
| `client_timeouts` | The windows with a request over 200 ms. |
| `client_latency_ms`, `client_requests_over_200ms` | All requests of the measured interval. |
| `commit_latency_ms` | The transactions of the two committing connections. |
| `client_resets` | Connections that failed, gave a wrong reply, or gave none for 30 s. |
| `client_retransmissions` | Segments that the client sent again, tail loss probes included. |
| `retransmission_timeouts` | On both sides. The client's count needs Linux 6.7. |
| `datagrams_sent`, `datagrams_lost`, `datagrams_duplicated` | By the echoes that came back. |

The last four rows include the warmup, and are 0 for pgbench. `pause_ms` and `carried_requests` of a real guest are its
source's figures. It adds nothing to the disk latencies and I/O stalls.

## The comparison with plain QEMU

`make bench-database` runs each file of `scenarios/real` on these systems, as many at once as the machine has CPUs for. It
prints two tables, keeps each report in `bin/bench-database`, and fails if a run is invalid or has a violation.

| System | Cases | Runs |
|---|---|---|
| `drainless` | All | `drainless bench` |
| `control` | `select-1`, `select-only` | The same with no migration |
| `plain` | All | QEMU's own migration and virtio-blk, with the same guest, network and clients |
| `plain-idle` | `echo`, `gap-*-0ms` | The same with no disk load |

| `DATABASE_FLAGS` | Meaning |
|---|---|
| `--cases REGEXP`, `--systems LIST` | Select runs. |
| `--migrations N`, `--plain-migrations N` | Replace each scenario's count, and limit that of plain QEMU. |
| `--runs N` | Repeat the drainless runs. Each cell shows the highest value. |
| `--cpus N` | The CPUs to fill. 1 runs one case at a time. |

| Column | Report key |
|---|---|
| `n`, `>200` | Windows, and `client_timeouts` |
| `gap50`, `gap99`; `req50`, `req99`, `reqmax` | Percentiles of `guest_gap_ms` and of `client_latency_ms` |
| `rst`, `rto`, `lost` | `client_resets`, `retransmission_timeouts`, `datagrams_lost` |
| `commit`, `acked` | The longest of `commit_latency_ms`, and the acknowledged commits that were checked |

Plain QEMU migrates over a Unix socket with no encryption and no bandwidth limit. Its `downtime-limit` is 10 ms, and doubles
with each round after the fifth. A fixed storage latency applies to its writes only. A latency with a tail comes from an
NBD server, at which QEMU keeps at most 16 requests pending. `inflight-migration` is not compared: it needs bit 20 of
the vhost-user protocol features, which `qemu-storage-daemon` 11.1.4 does not offer.
