# The regression scripts, the audits and the long simulation

## The 127 scripts of earlier bugs

They ran at commit 2201530, five at a time on a busy machine. Those that were repeated ran at 43ca5f6.

| Result | Count | Scripts |
|---|---|---|
| Pass unchanged | 101 | One of them after `sfdisk` was installed. `uefi-variables-stop-every-leader` had timed out once at a load of 130, and passed twice here. |
| Pass with the operator's new step | 20 | [Witnessed records](../decisions/witnessed-records.md#regression-scripts) lists them |
| Pass with a larger disk | 1 | `learner-skips-wait-for-intact-voter`, on the same page |
| Known exceptions | 5 | The four about many queues and vCPUs, which ran before the pause was shortened, and `discarded-copy-drops-positions`, whose new failure revealed [a crash](../bugs/agent/queue-depth-one-crashes-agent.md) |

The scripts for a lost uplink, the spanning tree, a recreated bridge, incompatible hosts and YAML merge keys pass. So does `make demo`.

## New tests on release e5a5bb6

The tests of 7c01e372 were copied with their missing helpers into a checkout of e5a5bb6. Each fails there on the assertion of its fault, and passes at 7c01e372.
They ran on 3 cores, the CPU and MTU tests with real QEMU under TCG. Each result is one run; the CPU test failed twice.

| Fault | Test | Failure on e5a5bb6 |
|---|---|---|
| A drain moves a guest to a network with a smaller MTU | `TestNetworkWithASmallerMTUGetsNoGuestOfADrain` | The VM is on `host-1`, expected `host-0` |
| A VM counts as running while its agent is dead | `TestOutageOfAnAgentIsReported` | `drainless_vms{state="running"}` is still 1 after 2 minutes, expected 0 |
| The latency histogram omits an agent's outage | Its second part alone, with the agent dead for 2 s | No request over 500 ms is counted. All 989 writes are within 25 ms. |
| The same, for a frozen agent | Its third part alone | No request over 500 ms is counted after a stop of 2 s. All 1,018 writes are within 50 ms. |
| A guest moves to a CPU with fewer physical address bits | `TestPassthroughCPUKeepsItsFamilyAndAddressBits` | The migration completes, so its reason lacks "has 39 physical address bits" |
| A guest moves to another CPU family | The same, without its first refusal | The migration completes, so its reason lacks "CPU family is 23" |
| Interrupted recoveries fill the store nodes | `TestInterruptedRecoveriesDoNotFillTheNodes` | 101% of the capacity is used, expected under 80%. In the original reproduction, a read is pending after 3 interruptions, at 99%. |

Only the agent's test needed changes: the release's `WaitUntil`, a sleep of 1 s in place of `WaitForRequests`, and a first check that the VM counts as running.
The comparison of TSC frequencies was not run on the release. [Wave delays](../decisions/wave-delays.md) has the run for a wave's unreported stalls.

```sh
go test -tags qemu -run 'TestNetworkWithASmallerMTU|TestPassthroughCPU' ./test/qemu
go test -tags testhooks -run 'TestOutageOfAnAgent|TestInterruptedRecoveriesDoNot' ./test/waves ./internal/store/storetest
```

## The audits

The seeded nemesis with its own checker passed seeds 7301 and 7303 to 7305, and 7311 and 7312 as rolling upgrades from e5a5bb6. Seed 7302 restores a backup.
It needs the confirmation, and then reports one VM as stuck, because that VM is `unknown` and the nemesis starts only `lost` and `stopped` ones. It found no other violation.

`tools/audit/run session` failed on e5a5bb6 too: it stopped the store nodes for over a second before the pause, which the destination rightly refuses. It now lets them answer until the pause has begun, and passes, as do `recovery` and `waves`.

## The simulation

| Commit | First seed | Handoffs | Result |
|---|---|---|---|
| 2201530 | 930000000 | 2,000,164 | One VM was [shown as running](../decisions/true-vm-states.md#a-released-source-that-is-the-owner-again) without a guest |
| 1d79a5b | 940000000 | 2,065,846 | Two rebalances [never started](../bugs/store/dropped-election-blocks-rebalance.md) |
| d604b03 | 950000000 | 2,065,704 | No violation, with waves, restores, witness changes, stripes, shared groups and rebalances |

## The repeat at 36649c1c

The scripts ran nine at a time on 14 CPUs, beside other work. Those that judge times ran one at a time on 8 other CPUs, which the test suite also used.
[The promise audit](promise-audit.md#the-repeat-at-36649c1c-after-the-last-fixes) has the seeds and the stages of the same run.

| The 127 scripts of earlier bugs | Count | Scripts |
|---|---|---|
| Pass unchanged | 103 | Two of them on a second run: `tcg-stale-page-on-11-1` and `uefi-variables-stop-every-leader` first timed out in their setup, at load averages of 328 and 81. `many-disks-long-pause` now passes, with pauses of 62 to 83 ms. |
| Pass with the operator's new step | 20 | As above |
| Pass with a larger disk | 1 | `learner-skips-wait-for-intact-voter` |
| Known exceptions | 3 | `many-queues-long-pause` and `pause-grows-with-queue-count` complete no attempt, because a pause that is estimated above 100 ms is [refused](../../docs/vms.md#many-vcpus-disks-or-queues). `discarded-copy-drops-positions` stops in its setup, waiting for writes on two store nodes. |

The 28 reproductions of faults in agents, the store, the fleet and the network ran in 39 variants. `restore_after_replacement` had the confirmation added, and the others were unchanged. 37 passed at once.

| Reproduction | Result |
|---|---|
| `precopy-delays-disk-requests` | Its wave timed out at a load average of 333. At 32 it passed, with a longest request of 70 ms. |
| `throttle-freezes-busy-guest` | **It failed one of four runs**, with six silences over 200 ms and a longest of 341 ms. The other three had 190, 168 and 218 ms, and completed pauses of 113, 97 and 38 ms under emulation. Other tests ran on its CPUs each time. |
| `store-down-with-packet-loss` | Passed, with a longest request of 120 ms. |
| `commit-lost-twice` | Passed, with a longest pause of 28 ms. |

A first run at 1f105c2d found one regression, in `idle-qemu-guest-rolls-back`. A partial one at cf2653f8 found that several agents on one machine could no longer drain. Both were fixed before this run.
