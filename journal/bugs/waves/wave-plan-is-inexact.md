# `wave plan` is inexact

**Found by** an exhaustive search on small fleets, and by simulated waves on random ones in which half of the hosts have a further network.

**Cause.** Admission keeps room in memory only. Other VMs could fill the hosts with that network before those were emptied, depending on timing.

**Tried.** Hosts with more networks went first.

| A host waits for | Plans that pass | Of their waves, those with a failed host |
|---|---|---|
| Larger hosts only, as now | 200 of 412 | 14 |
| Also each host with a VM whose network it lacks | 200 of 335 | 0 |
| Also each such host that is no smaller and has all of its networks | 400 of 697 | 6 |

The second rule was dropped on paper. Hosts with unrelated networks, or a large host and a small one with more networks, would wait for each other, and the bounded search cannot order a large fleet of those.

The third was commit e3abb78, and is undone. A tester (a model) showed that one immovable VM among 3,000 hosts then kept the search busy until the leader lost its term, again and again. It also failed a wave over five hosts that had finished before.

**Open.** Those failures, and the 8 of 2,820 possible small waves that the plan rejects. An exact answer includes bin packing.

**Tests.** Since [placement by compatibility](../../decisions/placement-by-compatibility.md), `TestWaveOverHostsWithDifferentNetworksFinishesIfItsPlanPasses` must pass. `TestPlanAcceptsNearlyEveryPossibleWave` bounds the rejected waves at 2%.
