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

## What remains

Only the first report of the VM's end has the state. It is lost if the agent crashes or has no controller at that moment, which
is a second fault.

## Evidence

`TestColdStartDetectsARollbackThatOnlyTheStoppedVMWitnessed` cuts a real node off from its peers and the controller, so that
only the stored state can reveal the rollback. It times out if the cold start gets no state.
