# The retired member as a source of a rebuild

## Problem

The promise audit found by review that one fault could end a segment. `store remove` turns members A, B, X into A, B, N,
and N needed both A and B. If A lost its disk first, N never voted, although B and X together had every write.
`TestDiskLossDuringARemovalLosesNothing` shows the pending read before the new configuration, and its result after it.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Put X back as a voter | The controller cannot know that N never voted, since reports lag. It needs a new round that fences N. |
| Copy to N before the change | Shrinks the window but does not close it, and needs a non-voting member. |
| Always name X as a third source | X could then replace a peer that is only slow. Hosts no longer send X their remembered positions, so one undetected rollback of X could give a wrong answer. |
| Name X only once a peer is lost | Chosen. N knows whether it has voted, and a removal without faults is unchanged. |

## Why it is safe

The rule "copy from both peers" was a case of "copy from two members of the previous configuration". Any two of A, B, X
intersect each old quorum, and both install the new version before they answer. Until N votes, the only new quorum is
A and B, and any two of the three include one of them. Fences, grants and seals follow the same argument. Seals are
pruned only when all three members vote, so X can still be brought to the current seal, like any lagging member.

The right is tied to N's joined version. If N votes and is then wiped, its next membership has another joined version
and cannot use X, which lacks the writes that only A and N had.

## What remains

- X keeps in memory that it was a voter, so it refuses after a restart. A durable flag would need X to ask its former
  peers about a rollback again. A disk loss together with a restart of X therefore still ends the segment.
- Requests wait from the loss of A until N votes. If A never reconnects, that includes `--store-dead-after`.
- A controller that adopts a configuration after a restore from backup forgets X, unless that configuration names it.
- The simulation of handoffs does not inject this fault. `TestSimulationWithRetiredSourcesMatchesModel` does.

## Checks

The store's simulation with this fault passed seeds 1000 to 3499, of which those with three nodes are skipped.

| Deliberate defect | Found by |
|---|---|
| X never serves | The scripted test and the simulation, as timeouts |
| N votes after one source | The scripted tests, and the simulation as a wrong read |
| Any rebuilding member may use X | Only the scripted case in which N votes and is wiped |
