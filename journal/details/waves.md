# Waves: detailed rules

The edge cases and constants behind `docs/waves.md`, as of commit 1f105c2. The code is the authority.

## Host lists

A list has one name per line, in UTF-8, or in UTF-16 with a byte order mark, and at most 16 MiB. `-` reads standard input. Line endings, blank lines, surrounding spaces, `#` comments, duplicates and letter case make no difference. Any other line, and any unknown host, is an error that names the line, and nothing starts.

## A host's phases

| Phase | Meaning | It ends when |
|---|---|---|
| `queued` | In service, and a late choice as a destination. | Its stage and `--max-hosts` have room, and its VMs have destinations. |
| `draining` | Cordoned, and its VMs are moving. | It is safe to reboot, and the stage before it is proven. |
| `safe` | It may be powered off. It shows as `draining` again while that does not hold, as in a halt or while it is disconnected. | A hook claims it, it is acknowledged or, in a wave without acknowledgements, it reboots. |
| `patching` | Its hook runs. | The hook exits. |
| `checking` | The health check. | It has rebooted, has stayed connected for `--health-period`, and has passed the probe. |
| `done` | Uncordoned, unless it was cordoned before the wave, or an operator has cordoned or drained it since. | It can still become a suspect, and fail. |
| `failed` | It frees its slot and counts against the failure budget. It stays cordoned, unless it was still queued. | `wave resume --retry-failed`, `wave acknowledge` or `host uncordon`. |
| `skipped` | The wave was aborted, or an operator uncordoned or drained the host. | |

In the probe, the agent starts each kind of VMM that the host ran during the wave, and exchanges full-size messages with the store nodes of one of those VMs' disks, or of another if they are deleted. Any deeper check, such as the kernel version, belongs in the hook. Use `--no-reboot` only if the patch needs none.

There are three ways to patch:

- **A hook.** `--hook PROGRAM` runs `PROGRAM HOST` for each safe host, with `DRAINLESS_HOST` and `DRAINLESS_WAVE` in its environment and no shell or terminal. It runs where the command runs, as that user; the controllers never see it. Its output is printed with the host's name. It should exit as soon as it has ordered the reboot; one that waits for the reboot needs `--hook-awaits-reboot`. A non-zero exit, or `--patch-timeout`, fails the host and kills the hook's process group.
- **An acknowledgement.** With `--acknowledge`, your own tool reads `wave hosts --phase safe --output json`, patches those hosts and runs `wave acknowledge`.
- **Neither.** Your tool reboots the safe hosts, and the wave notices.

## Stages

The first stage is 1% of the wave's hosts, and at least one. Each later stage has four hosts for each proven one, so 3,000 hosts go in stages of about 30, 120, 600 and 2,250. A stage that proofs have widened takes up to a fifth more if no host then remains. With five-minute reboots and two-minute drains that takes 53 minutes in simulation. `--first-stage` with the number of hosts gives a single stage. If no VM has proven any of its hosts, it moves one VM back to its former host, and its last host stays `checking` until that one is proven. The candidates are one former VM of each host for each kind of VMM, and then up to 256 others of each host. The wave waits up to the stall timeout for one that is migrating, and ends without a proof if none can return.

| Proof | Meaning |
|---|---|
| `proven` | After its health check, the host has run a migrated VM with working disks for `--health-period`. The wave moves one small VM of a queued host there for this: the canary. |
| `pending` | Not yet. The next stage starts to drain when most of this one is proven, and is reported safe when all of it is. |
| `no_vm` | Only the health check, because no VM of a queued host can move there. It widens no stage while a queued host has a VM. |
| `final_stage` | Only the health check, because no stage followed. |

A stage does not wait for the last tenth of its hosts if those are still out of service. Waves with the same `--rollout NAME` share their proofs, so the second starts wide, unless one of them has halted on a suspect patch and was not resumed.

## Halts

A halted wave starts nothing and reports no host safe. The patch timeout of a running hook continues, unless `wave pause` is run before or after the halt. A wave halts when:

- A VM is lost on a host that the wave has drained or the rollout has patched, or on a queued host that has received a VM from it.
- A VM is lost or stalls in one of its migrations, or within the health period, at least a minute, after it. A loss that is found late counts if the leader last heard from its host within that period, or not at all in its term.
- A VM stalls on a patched host, or such a host with VMs is disconnected for 30 s, whichever wave of the rollout has patched it. During those 30 s no host is reported safe or done.
- The controllers are restored from a backup, which lacks the hosts that it has released since.
- Half of a stage's hosts have failed after they were safe, or a budget is exceeded.

A failure on a host that the wave has not touched does not halt it, and neither does a guest that had crashed before its move.

A **suspect** is a patched host that has lost a VM, stays disconnected, fails its probe or can take no VM, or any host on which a VM stalls just after its arrival. It is cordoned until `host uncordon` or another patch. After a halt that blames the patch, the wave's other patched hosts are the last choice for any VM until it is resumed.

To go back, run `wave abort` and `vm start-lost --wave ID`, and drain the patched hosts. A wave never cold-starts a VM itself. If it has lost VMs on 4,096 or more hosts outside it, `--wave` is refused; use `--host` or `--all`.

## Hosts that may reboot

A host that was reported safe gets no VM until its hook has ended and it has rebooted. Until then `host uncordon` is refused without `--force`, and no second hook starts for it. That holds after a failure, an abort and a retry. `host remove` is refused while its patch may run. Restored records keep the permits that they have, and serve nothing until an operator confirms that no other machine will reboot. In a wave with hooks or `--acknowledge`, a host that was still `safe` at an abort or a timeout also needs `wave acknowledge HOST` or another patch, since its reboot may have been a crash. A hook that fails may have ordered a reboot too, so its retry waits for a reboot, or for `wave acknowledge HOST --failed REASON`, which states that none is ordered. A host that failed under release 1396873 or earlier also needs `host uncordon` after its retry, since those do not record an operator's cordon.

Hooks run in a separate process that outlives the command. After Ctrl-C, `--timeout` or a closed terminal it claims no more hosts, lets its hooks finish and reports them. `wave resume --hook PROGRAM` takes over the other hosts, and two commands may serve one wave. If that process is itself killed, `wave status` says so, and `wave acknowledge HOST` states that the hook has ended.

The wave cannot tell who caused a reboot, so a host that reboots during its hook may have crashed, and may still have the hook's reboot ahead. By default only a boot that begins after the hook's end counts.

| The host | Result |
|---|---|
| Goes down after the hook's end | Its next boot counts. |
| Is down when the hook ends | Its next boot counts if its kernel's uptime shows that it began later. Store nodes and controllers report no uptime. |
| Otherwise | It waits for another reboot, or for `wave acknowledge HOST`, which states that none follows. |

`--hook-awaits-reboot` states that the hook leaves no reboot ordered when it exits. A reboot during the hook then counts, and a failed hook is retried at once. `wave acknowledge` of a host that has rebooted states the same, unless it has `--reboot-follows`. In every case the host gets no VM for `--health-period` after the hook has ended, nor while systemd has a shutdown scheduled.

## Shared machines

Nodes with the same `--machine-id` share a machine. A host is safe to reboot only if every disk and the controllers keep their quorum without its machine, without the store nodes in maintenance, and without each other machine that has a **permit** to reboot from a drain or a wave. A permit is a record that lists the machine's nodes, and lasts until the host is uncordoned, or has rebooted and needs no acknowledgement. Without one, a machine with a store node or a controller is never safe, so `host cordon` is not enough for it. A new or recovered segment gets at most one replica on machines with a permit and nodes in maintenance; a disk that would need more is refused. A host is done only when its machine's store node and controller are back, and that store node has its mount, a working disk and peers that reach it.

Clones of one image have one default id, and are told apart by their network cards. An id that several connected hosts have is ignored.

`host drain` fails, and leaves the host empty and cordoned, if only an operator can make its machine safe. That is always so for a machine with the only controller, most of the controllers, or two replicas of one segment. It also fails if a host that it has emptied is no longer safe at its end.

A host list may instead name store nodes and controllers whose machines have no host. They go through the same phases. A new process of the node counts as its reboot, and the health period is its only proof. Such a node is no longer safe once an agent has joined on its machine.

### New names and new machines

A patch can change a machine's id and the names of its nodes. So a new name, a removed one that returns, and a known name on another machine all **wait** for the permits that are open when they connect. A waiting host is cordoned and is not safe to reboot. A waiting store node or controller counts as down.

| An open permit of another host | The new node waits |
|---|---|
| Has a hook that may run, or a patch that is not acknowledged | Yes. |
| Has a reboot ahead | Unless its own kernel started after that patch, or the other host is confirmed down. |
| Is from a drain | Only if it is a host with that machine id, in a kernel that is older than the permit, and the other host is not confirmed down. |

The wait ends by itself once no row applies. `host approve NAME` ends it at once, as does `store add NAME`, and states that the node is on another machine. `host show` names the permit. Once no patch runs, a later kernel with the same machine id also ends the permit of the former name.

## Limits and budgets

| Flag | Default | Meaning |
|---|---|---|
| `--max-hosts` | a tenth of the fleet | Hosts from `draining` to `checking` at once. |
| `--max-hosts-per-domain` | `--max-hosts` | The same within one `--failure-domain`. |
| `--concurrency` | two thirds of the wave's hosts, at least 64 | Open migrations of the wave. The controller's `--max-migrations` caps all waves and drains together. |
| `--hook-concurrency` | `--concurrency`, at least 64 | Hooks of one command at once. |
| `--max-per-source`, `--max-per-destination` | 4 | Open migrations from one host, and to one. |
| `--max-per-group` | 1 | The disruption budget: VMs of one group that migrate or start at once. A VM in doubt keeps its share. |
| `--total-bandwidth` | none | Pre-copy bytes per second of the wave, split evenly among its slots. An idle slot's share is not lent. |
| `--attempts` | 5 | Attempts per VM. Its host fails once the other VMs have left. The first failure that each destination causes does not count. |
| `--health-period` | `2m`, at most a quarter of `--patch-timeout` | The length of the health check, and of the proof. It must outlast the slowest crash that the stages are to catch. |
| `--stall-timeout` | `5m` | A host fails if none of its VMs can move for this long, as when their VMMs send nothing. Waiting for a slot does not count. Queued hosts without destinations fail once nothing else has been in progress for this long. |
| `--patch-timeout` | `1h` | A host fails if it is not done this long after it was safe, or was claimed. |
| `--failure-budget` | 2% of the hosts, rounded up | The wave halts when more hosts than this have failed. |
| `--pause-budget` | 10 | The wave halts when more attempts than this had a pause in doubt or above `--pause-limit` (`100ms`), dropped network frames, or stopped their guest in pre-copy for more than `--throttle-limit` (`50%`) of the time. |
| `--io-stall-budget` | no limit | The wave halts when more attempts than this had an I/O stall or a delayed request above `--io-stall-limit` (`200ms`), in pre-copy too. A disk that stalled before counts only if the stall grows by that limit, or the pause exceeds it. With a budget, so does a stall that is not reported within 20 s, as after an agent restart. |

A new leader restarts the timeouts and the health period.

No drain or wave pauses a VM again for a cause that the agents report as permanent. `host drain` fails once only such VMs remain, and running it again retries them. After ten failed attempts of a VM, the time between its other rollbacks doubles up to 10 minutes.

## Notices

```sh
drainless wave start --hosts hosts.txt --hook ./patch-and-reboot --notice-hook ./hand-over-primary --notice-period 30s
```

`--notice-hook PROGRAM` runs `PROGRAM VM` before each move of a VM, once it has a destination. Its environment has `DRAINLESS_VM`, `DRAINLESS_HOST`, `DRAINLESS_GROUP` and `DRAINLESS_WAVE`.

| Case | The VM moves |
|---|---|
| The hook exits, with any status | No earlier than `--notice-period` (0) after its start. |
| It still runs at `--notice-timeout` (the period and 2 minutes) | Then. The hook's process group is killed. |
| No command serves the wave | Not until `wave resume --notice-hook`. Its host fails after `--stall-timeout`. |
| The command ends during a hook | At the timeout, or when the next command has repeated the hook. |

A notice counts against `--max-per-group`, so two replicas do not hand their primary to each other. A failover or a pause of the wave repeats it, so the hook must be idempotent.
`wave plan` leaves the notices out of its duration. Other programs can take them with `ExchangeWaveNotices`.

## Placement

A destination must be connected and uncordoned, have the free memory, be in the VM's pool, be compatible, and have no other VM of its group.

- `vm create --group NAME` puts a VM in an anti-affinity group of at most 256 VMs. A failure domain without a member comes before the first three tiers below.
- In a fleet of more than 4,000 hosts, so does the VM's cell, after the failure domain.
- The host label `pool=NAME` separates hosts that cannot exchange VMs. A VM takes its pool from `vm create --pool`, or from the host named by `--host`.

Among those hosts, the first tier that has one gives the host that is least loaded after the move. If that host's slots are busy, the VM waits.

1. Hosts that this rollout has patched, up to 90% of their memory, 4 vCPUs per CPU and 16 VMs waiting to arrive. Give several waves the same `--rollout NAME`, so that most VMs move once in all of them. The rollout of the latest wave applies to every placement in the fleet; without a name, it ends with its wave.
2. Hosts outside any wave.
3. Queued hosts.
4. Hosts with a suspect patch or three recent failures, and then those that have failed this VM.

### Compatibility

Migrations, cold starts and `wave plan` compare what a VM requires with what each host reports: working networks and their MTUs, QEMU's version and machine types,
UEFI firmware, the accelerator, and the CPU of the guest's boot. Hosts with different CPUs or QEMU versions can therefore share a pool.

| Case | Result |
|---|---|
| QEMU is replaced under a running agent | It reports that within seconds, and within 10 minutes if `--qemu-binary` is a wrapper. |
| A host refuses a VM for a cause that its report did not show, such as a disk feature | That drain or move tries it again only once its report changes or it reconnects. A cold start tries the other hosts first. |
| `vm migrate --to HOST` | The host checks its QEMU itself, before any pause. |
| A patch removes a feature, and no VM can move to the host to prove it | The host fails as a suspect. |
| An agent of e5a5bb6, or a cluster's first QEMU VM | There is no report, so only the host checks. |

### Admission

A wave cordons a host only together with a reservation for each of its VMs, made for the largest first. A drain reserves in the same way, after it has cordoned its hosts. Reserved memory is not available to other VMs; pausing the wave frees it.

Hosts go in the order of their names, with disconnected and cordoned ones last. A host waits for a larger one of its pool if, once empty, it could not take all of that one's VMs. If the largest host has no room to be emptied, the wave searches for other hosts to empty first. Hosts that can run different VMs form classes, and each admission also leaves room to empty the largest host of every other class.

`wave plan` runs the same code on a copy of the fleet, and names each VM that has no destination, and why. Its search is bounded, so "no plan found" does not prove that none exists. It assumes that the fleet does not change, and that a patched host can run the same VMs as before. Its duration is an estimate from `--patch-time` and the last 1,000 migrations, or 1 GiB/s if there are none, and ignores the caps per destination and group. The migrations of a host share the rate that those samples show for a host. The plan names the VMs that will need throttling: those whose last attempt did, and those whose dirty rate is over half of the transfer rate. Only a migration measures a QEMU guest's dirty rate, so the plan counts the others as unknown.

| Check | Result | Command, in `internal/controller` |
|---|---|---|
| Random fleets with pools, groups and up to 85% of memory used, whose plan passes | 1,000 of 1,000 waves finish | `go test ./core/wave -run IfItsPlanPasses -fleets 1000` |
| The same with up to three CPU and three QEMU generations, a third of the VMs with `--cpu-model host`, and unequal networks in half of them | The plan passes for 1,000 of 3,478, and all of those finish with no incompatible attempt | `go test ./core/wave -run MixedWave -mixed-fleets 1000 -timeout 1h` |
| Small fleets on which an exhaustive search finds a wave | The plan rejects 8 of 2,820 | `go test -v ./core/admission` |
