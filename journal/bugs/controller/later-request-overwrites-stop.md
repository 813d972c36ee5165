# A second request overwrote a pending stop

## How it showed

A tester (a model) of the waves sent `vm reboot` during a `vm stop`, and two deletions with different `--delete-disks`. The first command reported what had not happened.

## Cause

Each request overwrote the fields of the pending one.

## Fix

A reboot is refused during a stop or deletion, and so is a deletion with another choice for the disks.

## Cost

A pending deletion cannot be changed.

## Test

`TestRebootDoesNotUndoAPendingStop` and `TestPendingDeletionKeepsItsChoiceOfDisks` in `internal/controller/core`.
