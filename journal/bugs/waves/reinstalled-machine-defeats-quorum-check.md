# A reinstalled machine had no quorum check

## How it showed

A tester (a model) who followed leads from the code brought a machine back under a new host name. A wave rebooted it together with a quorum peer.

## Cause

Two hosts had one machine id, so the id was ignored.

## Fix

A machine belongs to its connected host, or else to the one that was released last and is not confirmed down.

## Cost

Where several hosts share an id, as in a test cluster, the last connected one answers for all nodes with that id.

## Test

`TestReinstalledMachineKeepsItsQuorumCheck` in `internal/controller/core`.
