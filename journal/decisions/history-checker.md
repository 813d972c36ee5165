# Checking 100 million requests

**Problem.** P1 is linearizability of each block. A general checker searches, and needs the whole history in memory.
The target is 100 million requests, with hundreds of concurrent operations on the hottest block.

**Options.**

| Option | Result |
|---|---|
| porcupine | Exponential in the concurrency on one block. Kept as the oracle for small histories. |
| "A read returns the last completed write or a concurrent one" | Streams, but accepts a value that appears and disappears, which is the bug that seals exist for. |
| Pairwise order of values, online | Chosen. |

Every write has its own value, so a block is linearizable unless two values must each follow the other. Each value keeps
when it was first known to have taken effect, and the earliest such time of any value that must follow it. A read is
stale if that time precedes its submission.

**A quadratic trap.** Updating every retained value on every operation is simple, but one read that never completes
retains every later write to its block, and a dropped replay produces exactly that. The update therefore walks back only
until it meets a value that is already replaced early enough. That stop is wrong for one value: the one that did the
replacing, which may be older than the value that it replaced. It is updated separately.

**How far the oracle reaches.** 100,000 seeded histories with multi-block requests and lost boots give porcupine's
verdict; CI runs 5,000. Removing parts of the checker shows what that number has to be:

| Removed | First seed that disagrees |
|---|---|
| Ordering by reads of a committed value | 11 |
| The separate update above | 555 |
| The read's submission time, when it is the first to return a pending write | 1,786 |

A few hundred seeds would have passed two broken checkers.

**Speed.** 100 million requests of 32 VMs and 150 million replica writes take 9.9 s on 32 cores that other work was
using too, and their figures 5.8 s. The profile is flat: map lookups and varint decoding. One VM is checked by one core.

**Deposed quorums without false alarms.** "A replica accepted a write below a fence that it once had" is wrong across
restarts: unsynced fences, wipes and rollbacks all do that legally. "Two replicas have the fence, so the segment is held"
is wrong too: A acknowledges, A is wiped and rebuilt from B and C, then B acknowledges, and the new A and C may still
accept an old write. Holds and quorums therefore count voting replicas of one configuration only. That also gave a test
that needs no clock: no quorum may form under a configuration later than the hold's.

**Overlapping boots.** An old copy may legally see an acknowledgement after the next boot has started, since the reply
may have been delayed. The violation is an acknowledged write that was *submitted* after the new boot's first completion.
