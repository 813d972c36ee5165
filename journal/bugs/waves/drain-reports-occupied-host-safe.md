# `host drain` called an occupied host safe

## How it showed

A tester (a model) of the waves uncordoned one host of a drain and created a VM there. The drain still printed "Safe to reboot" for it.

## Cause

The command trusted a count of the hosts that had once been safe.

## Fix

It needs one answer in which all its hosts are safe. It allows 15 s for a passing cause, such as a failover.

## Cost

A drain of several hosts exits with 1 if another tool has already powered one off.

## Test

`TestDrainFailsIfAnEmptiedHostWasUncordoned` in `test/waves`.
