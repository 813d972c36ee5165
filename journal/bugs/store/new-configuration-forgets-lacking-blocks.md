# A new configuration made a voter that lacked a write count as complete

**Found by** the simulation, at seeds 100024947 and 100043038 of 8b16106f, in four million handoffs.

## How it showed

A store node was permitted to stop while another voter lacked a completed write. No write was lost.

## Cause

The voter had missed the write, and the source of its catch-up had a corrupt copy or a read error. The voter then reports the block as damaged, and is no longer behind.
A new configuration cleared that count, so the voter was healthy until its next comparison, 5 s after the last change of configuration.

## Fix

A replica that drops such a count is behind, which also starts the next catch-up at once.

## Cost

One earlier comparison, only for a replica that lacks blocks.

## Test

`TestVoterWithoutAnUnreadableWriteIsStillReportedInTheNextConfiguration` in `internal/store/storetest` fails without the fix. Both seeds pass with it.
