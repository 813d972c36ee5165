# Failures during a handoff: detailed rules

The edge cases and constants behind `docs/guarantees.md`, as of commit 1f105c2. The code is the authority.

## What happens when a node fails

The phases are those of the handoff. **Paused** lasts until the source releases the VM,
**commit** until it hears Running, and **replay** until the disks are held. A failed attempt is retried by its drain, or
up to `--attempts` times.

| Failure | Prepare and pre-copy | Paused | Commit | Replay |
|---|---|---|---|---|
| Source agent crashes | The guest runs on, and its requests wait. The next agent replays them and ends the attempt as `refused`. | The guest stays paused until the next agent rolls back. | The destination runs if Commit was sent. Otherwise the next agent sends it. | The guest is unaffected. The migration is `finishing` until the source reports. |
| Source agent freezes | Requests and the attempt wait. | The guest stays paused. On waking, the agent rolls back or releases. | As for a crash. | As for a crash. |
| Source loses power | The VM is `lost`, and the destination drops its copy. | The VM is `lost`. A loaded copy never runs. | The destination runs if Commit reached it. Otherwise the VM is `lost`. | The guest is unaffected. |
| Destination agent crashes | `refused`. | `rolled_back`. | Paused in doubt until the next agent adopts the copy and runs it. | The guest runs on, and its requests wait until the next agent replays them. |
| Destination agent freezes | The guest runs on. `refused` after 15 s. | `rolled_back` at the deadline. | Paused in doubt until the agent wakes. | The guest runs on, and its requests wait. |
| Destination loses power | `refused`. | `rolled_back`, unless Loaded was already sent. | If a replica has its fence, the VM ran there and is `lost`. Otherwise the migration is `unresolvable` until `migration resolve --restart`. | The VM is `lost`. |
| Destination launcher dies or freezes | It is replaced, after 5 s if it froze. A launch in progress may be `refused`. | No effect. | No effect. | No effect. |
| Destination VMM dies | `refused`. | `rolled_back`. | `rolled_back` before the guest's first step. After it the VM is `lost`. | The VM is `lost`. |
| Destination VMM freezes | `refused` once QEMU has not read for 15 s. A stand-in loads without running. | `rolled_back` if QEMU has not reported its load. | `rolled_back` after 10 s. If it has already stepped or started a disk, the VM stays with it. | The guest is frozen. |
| Source VMM freezes | `refused` after 10 s, or after 30 s in QEMU's pre-copy. | `rolled_back` after 10 s, unless its state was already saved. The guest runs when it wakes. | No effect. | No effect. |
| The hosts are partitioned | The guest runs on. `refused` after 15 s. | `rolled_back` at the deadline. | The guest runs if Commit arrived, which the source learns from a replica's fence. Otherwise paused in doubt until the link heals. | No effect. |
| One store node fails in any way | No effect. | No effect. | No effect. | No effect. |
| A storage quorum is down or cut off | `refused`, unless it began in the last second before the pause. Requests wait. | The handoff continues. | The handoff continues. | The guest runs, its requests wait, and the migration is `finishing`. `vm migrate` moves it on to a host that has a quorum. |
| Any or all controllers fail | A started attempt continues. One that waits for a barrier waits for a leader. | No effect. | No effect. | No effect. The next leader learns the result from the hosts. |

A `lost` VM keeps every completed write, and `vm start` boots it. The controller shows it as `lost` once its host has
rebooted or is confirmed down; until then it cannot tell a power loss from a partition.

## Limits

| Case | Result |
|---|---|
| Two replicas of a segment lose their disks before a rebuild has finished | Requests wait until `disk recover`, which loses the writes that only those two had. Two of 5,000 nodes share a segment with a probability of 3%, and two of under 200 usually do. |
| The new member of a move and one voter are both lost, once the controller has signed the promotion, or has failed over after a voter accepted it | Requests wait until `disk recover`, which loses only the writes that those two alone had. |
| A store node is rolled back, together with further faults | An acknowledged write can be lost. The store lists the cases. |
| The controllers and every witness are rolled back together, as by a snapshot of the whole cluster | Nothing in the cluster shows it, so the later records are lost without a confirmation. So are those of a generation that was confirmed with none of a backup's witnesses, if that state of etcd is put back without `--restore-from`. |
| A snapshot of the controllers from before they had witnesses is put back without `--restore-from` | It answers after 2.5 s, until a store node connects and closes it. |
| `cluster reconcile --confirm` is run although one of its statements is false | A machine that is about to reboot can get VMs, or a second machine of its quorum can be reported safe. A recovered disk waits, or has its old data if no recorded node knows of the recovery. |
| A disk acknowledges an fsync that is not durable | Equivalent to a rollback of that node. |
| The runtime directory is deleted or restored under running guests | Not supported. It must end together with them. |
