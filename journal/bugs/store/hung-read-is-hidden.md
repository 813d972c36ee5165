# Later reads hid a hung one, and maintenance had no timer

**Found by** a tester of the engine (a model), by reading.

## How it showed

It was not seen in a cluster. A test holds one transfer while another completes.

## Cause

The daemon compared only the numbers of submitted and completed reads, and timed only commits.

## Fix

Each transfer records when it was prepared, and the daemon waits for all that preceded its sample. A step of maintenance that takes a minute is an error of the disk.

## Cost

Two atomic stores per transfer.

## Test

`TestLaterReadsDoNotHideAPendingTransfer` in `internal/store/engine`, and `TestHungStepOfMaintenanceIsADiskError` in `internal/store/server`.
