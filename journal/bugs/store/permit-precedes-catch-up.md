# A store node may stop while another voter has yet to catch up

**Open**, as `permit-precedes-catch-up`. **Found by** the simulation, at seeds 100021671, 100036882, 100072798 and 100077646 of 8b16106f, in four million handoffs.

## How it showed

A wave rebooted a store node's machine while another voter lacked a write that had completed at most 0.5 s before the wave began.

That write is then on one running node until the voter catches up, normally within 5 s, and is still on the stopped node's disk. No seed lost a write, but each ends at the permit.
If the third voter also fails in that time, the disk waits for a node that has the write.

## Cause

A voter dates its evidence from the moment at which it notices a gap or a new epoch, and the leader adds the heartbeat's time in transit. The missed write is older.
If the wait for the permit begins in between, the evidence counts as recent enough.

A daemon also reports the silence of its hosts, which simulated nodes do not. That can hide some of these cases, but ends as soon as the host is heard again. Nobody has tried this with daemons.

## What was tried

A pending change of epoch was dated from the start of the previous comparison, and a gap from 2 s before it was noticed. The four seeds, 375 others and the test's promise then held.

It was not landed. Each handoff during the wait would extend it by a comparison, so in a busy wave a permit could take the whole 22 s instead of 6. That cost was not measured, and no process test ran with the change.

## Test

`TestEvidencePrecedesAMissedWriteThatOnlyALaterHandoffReveals` in `internal/store/storetest` is expected to fail. It covers the change of epoch, and not the gap.
