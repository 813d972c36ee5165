# A host's positions outlive its VM

## Problem

The list of double faults that escape rollback detection had "the host has stopped the VM" as a second fault, which it is not.
A script on the test cluster confirmed the loss with one fault. Two members acknowledge a write, the third is slow, and the VM
stops. One of the two is rolled back before it has reported its position to a peer. The next cold start recovers from that node and
the slow one, and reads the old data. With the rollback 0 or 10 ms after the write it did; at 30 ms a peer knew. On a busy node
the interval is 200 ms.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the disk attached until the peers have their reports | The node that matters is down by then, and reports nothing. |
| Stop only once every member that is up has acknowledged every write | Misses the writes that a handoff abandoned, and a frozen node would delay each stop. |
| Leave the positions with the other members | Races with the node's boot, whose peers may already have confirmed it. |
| A restarted replica copies unsettled writes before it serves a cold start | Copying them into a voter is outside the checked rules of the seal. |
| **Store them in the disk's record, for the next cold start** | No wait and no race: the next host presents them in each request, as after a handoff. |

It costs one more record write per disk and stop, and 32 bytes plus 128 per segment in etcd for each disk that has been stopped.
A migration writes nothing more. Because [positions have tags](forged-rollback-evidence.md), a false state affects only its own disk.

## States that arrive out of order

The controller at first kept the state that arrived last. A VM's start waits for no import, so the import's `ReleaseDisk` can
arrive while the VM runs or after it has stopped. In the second case it replaced the VM's positions. The options were decided
by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A grant number in `ReleaseDisk` and in the record | Unnecessary: the state has its epoch. |
| Keep the state with the higher epoch | Wrong in the first case. A VM that never reached one member still has that member's position from before the import, and its stop would replace the import's. |
| **Merge the states, and keep the later position of each member** | The order does not matter, and no format changes. The controller must now parse the state, so it refuses an invalid one. |

Incarnations are random, so between two of them the state with the higher epoch wins. That loses the import's position if the
member was replaced before the import and the VM never reached it.

`TestDelayedReleaseDoesNotReplaceALaterStoreState` and `TestStopDoesNotReplaceALaterPositionOfAnEarlierGrant` fail without the merge.

## What remains

Only the first report of the VM's end has the state. It is lost if the agent crashes or has no controller at that moment, which
is a second fault. A state that arrives after the next user's grant serves only the user after that one.

## Evidence

`TestColdStartDetectsARollbackThatOnlyTheStoppedVMWitnessed` cuts a real node off from its peers and the controller, so that
only the stored state can reveal the rollback. It times out if the cold start gets no state.
