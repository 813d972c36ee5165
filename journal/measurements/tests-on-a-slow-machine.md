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
| `TestReplacementWaitsForAnOpenAttempt` | A VMM did not start within 30 s | The launcher had answered, so the time went into the sandbox's setup, which runs at a guest's CPU weight and creates a network namespace. The load average was about 100. The refusal was correct, and the cause is not shown. |
| `TestMostlyStoppedNodeIsReportedAndReplaced`, with the race detector | It never saw the disk degraded | The log shows the node as slow for 2.7 s before its replacement, and the test sampled in between its signals. Its first leader now replaces nothing, so the state lasts until it is seen. |
| `TestLoadSurvivesTheCompactionOfItsFirstRevision`, with the race detector | Its setup, one transaction of 1,000 records, had no answer in 6 s | The rest of the test took over 2 s instead of 0.2. It did not repeat in 240 runs. The setup now commits 100 at a time, but the cause is a guess. |

On two cores that were shared with other work, the first then passed 25 of 25 runs, the changed second 10 of 10, and the third 60 of 60 with the race detector.
