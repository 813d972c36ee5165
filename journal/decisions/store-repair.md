# Repair, rebuild and rollback detection

Only the chosen designs were built.

## Finding what a replica missed

| Option | Verdict |
|---|---|
| The host reports the writes that it dropped | Lost with the host, and with each stopped session |
| Replicas detect gaps in the sequence numbers | Exact within an epoch, but each handoff leaves a tail of unknown length |
| Compare digests on a timer | Traffic for 600,000 idle disks |
| **Compare digests 5 s after the replica's watermark or state changed** | Chosen |

Both sides adopt the higher watermark before they compare, so under load only the chunks with writes in flight
differ. A replica that heard nothing from the host learns the watermark from a peer's comparison, which makes it
compare in turn.

## Rebuild

A member that does not vote stores no writes from hosts. Storing them would shorten its catch-up afterwards, but
needs a state in which it takes watermarks before it has the seals.

The first version pulled from both peers at once, so each could send every block. It now pulls from one and then
the other, and a test asserts that the bytes copied equal the data.

A rebuild waits for both peers even if one is dead for good. A write acknowledged by that peer and the replaced
member is on no other node, and nothing tells the survivor whether there is one.

Three holes were found while writing it:

- **Lazy creation after a drop.** A late request with the first configuration would create an empty founding member,
  and two of those are a quorum. Dropping now leaves a tombstone. It is written first and under its own key,
  because deleting a segment deletes its metadata, and a crash keeps any prefix of the log.
- **A corrupt source.** A version is corrupt on one peer, absent on the other, and its second copy was the replaced
  member. Skipping it lets the new member and the lagging peer agree on older data. The new member records the
  version as lost, and reports it as corrupt.
- **Old unsettled writes of a rejoining node** may be void under a seal that the members have pruned. They are
  dropped. Its settled blocks stay, so a rolled-back node copies only the difference.

## Rollback detection

Comparing the current log position with a remembered one fails in three ways:

- A rolled-back node that restarts a few times logs its way past the remembered position. So it keeps the end
  position of each boot, and checks evidence against the boot that the evidence names.
- Two boots from one copy have the same boot count. So a boot also has a random id.
- A rolled-back node's first report would overwrite the peer's evidence, and the reply may be lost. So it reports
  only its incarnation until that peer has answered.

Waiting for all witnesses would stop a segment whenever a node restarts while a peer or the controller is down.
Trusting the first lets a stale peer win a race against a current one. The rule is both peers, or any one witness
after a second. docs/internals/store.md lists what that misses.

The simulation stalled twice with two members rebuilding. Its authority had accepted a node that was rolled back to
an earlier incarnation. Refusing retired incarnations, as the controller does, removed both stalls.

## The simulation

Each seed draws its own weights for the faults. After the last fix, 9,600 new seeds of 300 steps ran with no wrong
answer and no stall, at about 12 ms each. The first seed that gives a wrong answer with a rule removed:

| Mutation | Plain mix, first version | Now |
|---|---|---|
| `drop-fence` | 1 | 2 |
| `drop-versions` | 1 | 2 |
| `drop-recovery-rewrite` | 1 | 1 |
| `vote-before-rebuild` | 2 | 6 |
| `drop-seal` | 12 | 21 |
| `drop-previous-data` | 68 | 28 |
| `drop-configuration-version` | 267 | 6, with more member changes and handoffs |
| `drop-seal-inheritance` | 311 | 91, with more cold starts and writes |

It loses one member at a time, and combines corruption with no other fault of a node, because anything more is real
data loss. Scripted tests cover those cases.

## One corrupt copy that failed a read

Three seeds of the cluster simulation failed a read, although only one node had corrupt data. In two, a replay had reached one voter when a forwarded
outcome finished it. The next host did not repeat it, and its watermark settled it. That copy became corrupt, a learner stored its version as lost, and the
two outvoted the intact original. A learner now skips a lost version if two other sources gave it all they have of that block, since any two suffice for a copy.
The first voter keeps its corrupt version until the block is overwritten, so reads of that block need both others.

In the third, a gap in the chain of seals made a voter discard the only intact copy of an acknowledged write. It now retains up to 32 MiB of discarded blocks in
memory, and stores one again if a source lists its version as corrupt. A restart during that rebuild still loses them. Keeping them on disk needs
writes that no watermark settles, which the engine does not have.
