# `store maintenance` released a voter just after an idle guest's host had lost its link to another

**Found by** a model that followed the testers' leads.

## How it showed

5 s after the cut the command succeeded, and the guest's write then waited.

## Cause

A host notices a cut idle link only after 12 s.

## Fix

Each heartbeat has the longest silence among the node's hosts. The command waits until the other members have heard from all hosts since it began, or for 14 s, after which the host has reported the cut. It checks again meanwhile.

## Cost

The command takes up to 6 s if the node has a disk of a running VM. A wave's permits do not wait, so they keep the window of 12 s.

## Test

`TestMaintenanceWaitsUntilThePeersHaveHeardFromTheirHosts` in `internal/controller/core/segments`.
