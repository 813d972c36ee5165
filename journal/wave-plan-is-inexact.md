# `wave plan` is inexact

**Found by** an exhaustive search on small fleets, and by simulated waves on random ones in which half of the hosts have a further network.

**Cause.** Admission keeps room in memory only. Other VMs could fill the hosts with that network before those were emptied, depending on timing.

**Partial fix.** Hosts with more networks go first.

| A host waits for | Plans that pass | Of their waves, those with a failed host |
|---|---|---|
| Larger hosts only, as before | 200 of 412 | 14 |
| Also each host with a VM whose network it lacks | 200 of 335 | 0 |
| **Also each such host that is no smaller and has all of its networks** | 400 of 697 | 6 |

The second rule was dropped on paper. Hosts with unrelated networks, or a large host and a small one with more networks, would wait for each other, and the bounded search cannot order a large fleet of those.

**Open.** The remaining failures, and the 8 of 2,820 possible small waves that the plan rejects. An exact answer includes bin packing.

**Tests.** `TestHostWithMoreNetworksIsEmptiedFirst`. `TestWaveOverHostsWithDifferentNetworksFinishesIfItsPlanPasses` and `TestPlanAcceptsEveryPossibleWave` are expected to fail.
