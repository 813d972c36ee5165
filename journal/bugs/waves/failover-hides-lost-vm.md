# A failover hid a lost VM from its wave

## How it showed

A tester (a model) of the waves killed the leader after a move, and then the destination. The wave exited with 0.

## Cause

Only the leader's memory said which wave had moved a VM, and when. The period after the move also ended with the discovery of a loss, so a host that took over a minute to boot hid it without a failover.

## Fix

The VM's record has the move. A loss counts from when the leader last heard from the host. No host is done before a new leader's warmup has ended. The failures of a patched host as a destination are stored too.

## Cost

Additive fields. A loss that a new leader cannot date halts every open wave that made the VM's last move.

## Test

`TestWaveCountsAVMThatIsLostJustAfterItsMove`, `TestDrainCountsAVMThatIsLostAfterAFailover` and `TestFailuresOfAPatchedHostOutlastAFailover` in `internal/controller/core`.
