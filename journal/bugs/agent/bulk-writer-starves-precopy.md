# One VM's bulk writes cut all pre-copies of its host to about 20 MiB/s

**Found by** a tester of the limits (a model).

**Symptom.** Beside a VM whose writes filled a link of 2 Gbit/s, a guest that dirtied 48 MiB/s was refused as writing its memory too fast.

**Cause.** While the store's sockets had 64 KiB unsent, `mustYieldToDisks` admitted one chunk per 15 ms, whatever the link's rate. A closed-loop writer always has that backlog.
A second cause showed only after the first was fixed: rounds under 4 MiB use the attempt's stream, which kept the machine's BBR and got 2 MiB/s behind the store's Reno.

**Fix.** Once the backlog has outlasted a second of yielding, pre-copy earns one byte per four that the disks deliver, and a later round two. The stream uses Reno.

**What failed.** With a fifth of the link in all rounds, the guest was still refused in one run of two: it needs a tenth even when throttled, and one slow round counts as a stall.
A quarter from the first backlog on was rejected by arithmetic, since disks that need 80% of the link would fall behind for the whole drain.

**Cost.** A writer that fills the link loses a fifth of it during a first round, and a third during later ones, instead of 7% at 2 Gbit/s.
Disks that need 80 to 86% of a link, and have had a backlog for a second, may keep it until the pre-copy ends.

**Tests.** `TestPrecopyKeepsAFifthOfTheLinkBesideABulkWriter` and `TestPrecopyTakesNoShareFromDisksThatNeedMostOfTheLink` in `internal/agent/pacer`.
