# Seals of constant size

## Problem

A seal voids "what earlier seals voided", which is a list that grows with each cold start. Every request names the
seal, and the host keeps one per segment in a fixed-size record that travels inside the pause.

## Options

- **Only the latest range.** Wrong. A replica holds a void write, misses that seal, and gets the next one, whose
  watermark is above the write. It settles the write. This is the mutation `drop-seal-inheritance`.
- **A replica that missed a seal drops all its unsettled writes.** Wrong. One of them may be half of the quorum of
  a write below the missed seal's watermark, which recovery did not rewrite.
- **The whole list in the host's record.** No bound while one member is down.
- **Chosen: a seal is (epoch, watermark, epoch of the previous seal), 32 bytes.** Replicas keep the chain. One that
  has the previous seal applies the new one at once. One that does not answers "unavailable" and gets the chain
  from a peer. The chain shrinks to one entry once all three members report the same seal.

## Counterexample: the only holder of the inherited seal fails

The argument for asking a peer was that a seal is durable on two replicas. The simulation refuted it with a
recovery that never finished, in one of about 3,000 seeds:

1. A recovery dies after its seal S1 has reached one replica.
2. The next recovery collects from that replica, inherits S1, and has nothing to rewrite, so no request names S1.
3. The replica is lost. The new seal S2 names S1, which now exists nowhere, and every member answers "unavailable".

No answer was wrong, but one failed node blocked the disk. The recovering host has the chain from its collection,
so its fences now carry it. Later owners need not, because recovery stays pending until two members have the seal.
`TestRecoveryFinishesAfterTheOnlyHolderOfTheInheritedSealFails` keeps the trace.

## Smaller decisions

- The client does not filter the collected writes. It reads every block that has one, under the inherited seal, and
  writes the result. Rewriting too much is harmless, so a reply that would be too large joins neighbouring ranges
  and needs no paging.
- Requests do not wait for the seal's acknowledgements. Each names the seal, so its own quorum makes it durable.
- A request with an older seal than the replica's is rejected, unless it belongs to a recovery. Its sender took its
  state from a deposed owner. The design does not have this check.
- "Never attached" cannot be read from the fence: an earlier owner's first write may be in flight. It is read from
  the registration: a quorum that has never known a lower grant.
