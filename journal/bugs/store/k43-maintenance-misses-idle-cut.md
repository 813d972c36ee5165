# `store maintenance` released a voter just after an idle guest's host had lost its link to another

**Found by** a model that followed the testers' leads.

## How it showed

5 s after the cut the command succeeded, and the guest's write then waited.

## Cause

A host notices a cut idle link only after 12 s.

## Fix

Each heartbeat has the age of the node's evidence, which includes the longest silence among its hosts. The command waits until the other members have heard from all hosts since it began, or until the host has had the time to report the cut. It checks again meanwhile.

The first fix left waves and drains out. They now wait in the same way, from the moment at which only the permit is missing, and start again if anything else blocks the machine meanwhile. The wait does not count against `--stall-timeout`.
The start of the drain would have cost nothing, but a drain of 12 s or more would have kept the whole window.

The simulation then found, in one of 25,000 seeds, that a new leader took a node without a heartbeat for one of 0.4.0, which sends no age. It now waits for that heartbeat.

A cut that follows a host's last echo is still missed. No check can exclude a later fault.

## Cost

Up to 6 s for each permit of a machine with a store node, and for `store maintenance`. Machines without one do not wait.

## Test

`TestMaintenanceWaitsUntilThePeersHaveHeardFromTheirHosts`, `TestNewLeaderGrantsNoMaintenanceBeforeThePeersFirstHeartbeats` and `TestPermitWaitsUntilThePeersHaveEvidenceFromAfterTheDrain` in `internal/controller/core/segments`.
