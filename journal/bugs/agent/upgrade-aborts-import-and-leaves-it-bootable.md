# An upgrade aborted an import and left its disk bootable

## How it showed

A tester (a model) of the upgrade replaced a leader of 58714f6 during an import. The import failed, and a VM booted from the partly written disk.

## Cause

That leader marks no disk as incomplete and tracks no grant, and the command went on without both.

## Fix

The client refuses an import under such a leader, and an upgraded leader refuses it while one could take over. An export renews only a grant that has a number.

## Cost

No import during that part of an upgrade. The command of 58714f6 itself still marks no disk.

## Test

`TestOptionThatTheLeaderWouldIgnoreIsRefused`, and `TestRequestThatAnEarlierControllerWouldIgnoreWaitsForItsUpgrade` in `test/upgrade`. The original script now stops at its refused import.
