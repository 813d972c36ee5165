# Test of pre-copy's channels beside a bulk writer

A model tester ran 8b16106f as separate processes: two hosts with links of 0.5 to 2 Gbit/s, and a bulk writer on each. It found no bug.
The machine's load was mostly 100 to 250, so the runs show correctness and no timing.

| Guest | Completed | Rolled back | Memory |
|---|---|---|---|
| QEMU 10.0 and 11.1 (TCG), 256 MiB and 1 GiB, with a kernel that checks 34 words of each of its pages after every attempt | 29 | 10 at the pause deadline, 2 after a reset of the stream or a channel | No mismatch |
| Stand-in, 256 MiB, which checks each page before it overwrites it | 15 | None | No error |

Eight of the completed migrations went to or from an agent of 0.4.0, under a controller of 0.4.0. No metric shows which connections a pause has used.
A temporary test of `pages.Sender` changed the contention between small rounds and `SendLast`, and loaded the connections in random order.
It passed on 12 seeds, and failed without the channels' markers. It took 20 s on this machine and was not kept.

## Changed tests

Read, not run. These are as strict as before: `startFio` (no caller sets a latency before it), `TestMirrorOfOneLargeBurstEqualsTheTap`, `TestHostThatCannotConnectOutIsNotConfirmedDown`,
`TestOverloadEndsOnSeedsThatOnceFailed`, `TestReadsTakeTheirPayloadsFromTheOnlyFastLink`, `TestLaterSendWinsOnAnyConnection` and `TestSourcesOfOneDestinationBuildNoLongQueue`.
`TestSuccessorHasEveryCommitAndDeposesTheLeader` is smaller under `-race`, and CI's other build keeps the full batch.

## Leads

- QEMU's reported `self_stop_ns` at 1 GiB was 56 to 182 ms, against 18, 23, 23 and 550 ms in a build whose `IsContended` is always false. Single pauses took 1.3 s, and 7.4 s from a source of 0.4.0. Repeat that on an idle machine.
- One stand-in that dirties 16 MiB/s had not moved over 1 Gbit/s after 90 s, while the store's nodes stalled for seconds.
- Not run: a channel that is cut inside the pause or drops silently, a stand-in's rollback, KVM, more than 16 sources, and two slow store nodes.
