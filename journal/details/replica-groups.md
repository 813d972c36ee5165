# Replica groups: detailed rules

The edge cases and constants behind `docs/internals/replica-groups.md`, as of commit 1f105c2. The code is the authority.

## The leader's state

Segments with equal configurations share one replica group while each voter is either disconnected or reports a vote in that version and nothing else. Any other report, a missing one, or a needed move first gives the segment a group of its own. A shared segment takes 48 bytes of the leader's memory, and 16 for each replica in a Hello. Records and tokens stay per segment.

A host gets each new configuration of its disks at once. After a failover or a reconnection it gets the older ones again, at 4,000 segments a second for the whole fleet, or at once for a stalled disk.

A new leader compares a sum over a Hello's steady reports with the sums of the node's groups, and looks up each report only if they differ.

## Health

| An unhealthy node | Test |
|---|---|
| Slow | It was stalled for a quarter of the last 20 s, and four times as long as the median node. Or 20 round trips in a row have taken 100 ms from at least two of its peers, and from four times as many as to the median node. |
| Unreachable | For 5 s, neither peer of one of its replicas has had a link to it, although they reach each other. |
| Flapping | It has had three more sessions in a row that were shorter than 15 s than the median node. |
| Failing disk | It reports that a commit hangs or that its reads fail. |
| Full | It defers writes. This degrades its segments, and does not count toward its replacement. |

## Admission

A restarted replica serves no copy until the disk's owner has checked it for a rollback. The controller answers for an owner that is stopped or confirmed down, with the positions that it left, and for an import or export that has not renewed its grant for 10 s. Such an import can no longer complete. If the owner left no positions, the replica must also catch up from both other voters, so an absent one is not replaced until `store abandon`.
