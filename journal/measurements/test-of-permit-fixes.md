# A test of the fixes to permits, drains and waves

A model that had not written the changes ran them on real processes, on three busy cores.

**Found and fixed:** [one-way-cut-gets-permit](../bugs/store/one-way-cut-gets-permit.md), [drain-ends-without-network-check](../bugs/waves/drain-ends-without-network-check.md),
[drain-waits-for-vm-that-moved-on](../bugs/waves/drain-waits-for-vm-that-moved-on.md), [early-uncordon-makes-suspect](../bugs/waves/early-uncordon-makes-suspect.md)
and [slow-third-hosts-refuse-a-move](../bugs/network/slow-third-hosts-refuse-a-move.md).

**What held**, in one run each:

- Waves over five machines with store nodes and controllers: under guests' load and an operator's migrations, with store nodes and agents of 0.4.0, and with two failovers. Each finished within 50 s.
- Drains of a VM with a NIC that was rebooted, stopped or deleted just after its move, and a failover then.
- A patched host that was cordoned or drained for its reboot, also across a failover, or whose agent restarted, was no suspect. One that crashed was.

**Repetitions.** The seven new tests of `test/network`, and the four tests of shared machines and that of the upgrade in `test/waves`, ran ten times on two busy cores. One run failed, which is the last find above.
After the fix, the test of verdicts and the new one of slow third hosts each failed once in 20 runs. Both failures fell within the same three minutes, in which all parallel tests logged nothing for 45 s and then for 97 s,
and a migration in another network namespace hung too. The cause is probably the kernel's global lock for link changes on the shared machine, where a single change later took 4 s. That is not proven.
Of the 35 scripts of earlier finds in waves, 34 passed. One timed out in that batch, and passed alone.

**Changed tests.** `TestWaveResultUnderRandomOperations` is stricter with an attempt timeout of an hour: that exceeds the model's own 10 minutes, so no timeout can end a stuck wave for it.
The 20 s had expired in only 2 attempts of 400 seeds, and other tests cover that path. Seeds 900000 to 901499 pass with both values.
The network fixture's rule for an empty first report keeps the meaning of the earlier assertions.

**Leads that were not tried:**

- After an agent's restart, a NIC on a bridge gets its first verdict before the new agent has probed its peers.
- A wave with a health period below 1.5 s does not wait for network checks. The one run halted in time.
- A host that already has a permit for its boot gets the next without a wait for evidence.
