# Tests failed under the race detector on a slow machine

**Found by** CI, in three tests. A rerun on a machine with half of its CPU time stolen, beside other work, failed eight more of `internal/controller`.

| Test | Cause | Change |
|---|---|---|
| `TestShutdownWaitsForPendingRequests` | Its 50 ms expired before the call, which then sends nothing. A delay of 60 ms gives CI's trace. | The call is cancelled 50 ms after the guest has the command. |
| `TestSparseDiskReadsBackOnlyWrittenRanges` | Its open loop wrote for as long as the migration took, and each second of that took over 2 s to read back. The timeout itself was not reproduced. | A closed loop on held storage bounds the number of requests. |
| `TestDisksAreListedWithAFullExternalEtcd` | Its etcd runs in the test process, beside the nodes of other tests. It took 4 s alone, and 20 to 37 s beside those with hundreds of hosts or calls. Garbage collection does not explain that. | The three largest tests, and those with an external etcd, run alone. |
| `TestControllerMovesToAnotherAddress`, `TestControllerThatIsBehindEtcdsLogCatchesUpAndLeads` | Beside those tests, their 2,000 or more calls in a row took over 5 minutes. | They run alone too. A timeout for each call was tried, and judged looser. |

`make test` and `make test-race` also ran up to 256 tests at once on 32 cores. They now run about one per core.

A second reader (a model) found a mutation that each of the first two had stopped catching. They now also check a deadline, and write during pre-copy.

The product's timeouts are unchanged, so a machine that starves a daemon for several seconds can still fail a test.

## Two tests of QEMU

`TestGuestThatOutrunsTheLinkIsThrottled` required a throttle at a fixed 64 MiB/s. On two contended cores its guest needed only 40%, so a slower one converges by itself, which is correct.
The test now halves the link's rate until a migration is throttled, and every migration must still complete.

The one timeout of `TestUEFIVariablesThatAreWrittenInPrecopyMove` did not recur in seven runs at load averages of 50 to 100. Its reboot is a suspect: slow migrations
let the guest write up to 1,500 variables, and a reboot with about 700 took 10 to 17 s. The test is unchanged.

## Three failures beside other work

| Test | Failure | What is known |
|---|---|---|
| `TestReplacementWaitsForAnOpenAttempt` | A VMM did not start within 30 s | The launcher had answered, so the time went into the sandbox's setup, which runs at a guest's CPU weight and creates a network namespace. The load average was about 100. The refusal was correct. The cause is [below](#a-vmms-start-waits-for-the-rtnl-lock). |
| `TestMostlyStoppedNodeIsReportedAndReplaced`, with the race detector | It never saw the disk degraded | The log shows the node as slow for 2.7 s before its replacement, and the test sampled in between its signals. Its first leader now replaces nothing, so the state lasts until it is seen. |
| `TestLoadSurvivesTheCompactionOfItsFirstRevision`, with the race detector | Its setup, one transaction of 1,000 records, had no answer in 6 s | The rest of the test took over 2 s instead of 0.2. It did not repeat in 240 runs. The setup now commits 100 at a time. The cause is [below](#a-large-transaction-under-the-race-detector). |

On two cores that were shared with other work, the first then passed 25 of 25 runs, the changed second 10 of 10, and the third 60 of 60 with the race detector.

### A VMM's start waits for the RTNL lock

A probe started a sandbox every 0.3 s, and read the kernel stack of each that took longer. In 779 of 816 samples it waited in `unshare(CLONE_NEWNET)` for the RTNL lock, of which the machine has one.
The holder was `cleanup_net`, in the `rcu_barrier` that the removal of each bridge needs. `test/network` left its bridges to the end of its namespace, which removes them all under one hold of the lock.

| Beside the probe, at load averages of 100 to 280 | Longest start |
|---|---|
| No run of `test/network`, for 7 minutes | 0.34 s |
| Repeated runs | 10 to 17 s in 8 of 9 minutes |
| One run, just after its exit | 15.8 s |
| While the bridges are deleted one by one, or four at a time | 0.22 s, or 0.9 s with the whole run |

CI runs that package beside those that start VMs. It now deletes its 260 bridges before it exits, four at a time, which took 28 s on the busy machine. A real host meets the same wait only if a namespace with very many bridges ends.

### A large transaction under the race detector

The instrumented etcd needs over half a second of CPU for the largest batch, and each retry repeats much of that work beside the abandoned one.
`TestSuccessorHasEveryCommitAndDeposesTheLeader` has that batch, so it was more exposed than the test that had failed. On one core beside four busy loops and other tests:

| Build | Runs without an answer in 6 s |
|---|---|
| With the race detector | 7 of 8 |
| The same, with earlier tries kept open instead of cancelled | 4 of 4, so that change of the product was dropped |
| The same, with a single try | 1 of 4. A commit that an election has lost would then cost the term. |
| With the race detector and 200 changes | 0 of 4 |
| Without the race detector | 0 of 4 |

Only the build without the race detector now commits the largest batch. The load's test passed all 8 runs of the last two rows.

`TestGivenUpControllerIsRefusedWhileEtcdHasNoLeader` had failed only [before its fix](../bugs/controller/given-up-controller-joins-without-leader.md). It then passed 80 of 80 runs with the race detector, on three busy cores.

## Other failures in loops on three busy cores

| Test | Cause | Change |
|---|---|---|
| `TestMirrorOfOneLargeBurstEqualsTheTap` got 2,919 of 3,201 frames | It read the stopped guest's tap before the forwarder had noticed the stop, so those frames counted as delivered. A delay of 300 ms there loses nearly all. No VMM reads after its stop. | It reads the destination first, and passes with that delay. |
| Three tests of probes in `test/network`, once | The process had a quarter of a core beside daemons and QEMU, and exchanges missed their 30 s. That was inferred, not traced. | None |
| `TestBridgeThatAProgramHasChosenIsChecked`, once | Its `ip link set` was killed after 10 s. Four runs of `test/network` without the deletion of bridges had just ended, and blocked the probe above for 40 s. | None. Such a run must not share a machine with CI. |
| `TestDestinationHasTheMemoryOfTheSource` on QEMU 7.2, once | Linux did not boot: four emulated vCPUs on two shared cores had a soft lockup. | None |
