# Two safe hosts withdrew each other

## How it showed

A tester (a model) of the waves created a VM while two hosts were safe. Each then needed the other's store node, and no hook started.

## Cause

The placement of [new-disk-on-safe-machines](new-disk-on-safe-machines.md).

## Fix

That fix. Ignoring unclaimed hosts was rejected, because a tool that polls `wave hosts` reboots without a claim.

## Cost

None.

## Test

`TestNewDiskHasAtMostOneReplicaThatMayStop` in `internal/controller/core`.
