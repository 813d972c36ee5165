# A stopped disk waited for one absent node after 64 restarts of another

**Found by** a tester of the core (a model).

## How it showed

`vm start` hung beside two intact voters.

## Cause

The disk's exact position named a boot that had left the node's history, so it verified nothing.

## Fix

A replica stores an exact position that it has found in its history once that is 32 boots old, and accepts the same position again. An older copy of the directory has the record only if it has that position too.

## Cost

One metadata record per replica of such a disk. A position that was forgotten under 0.4.0 stays unknown until the disk's next use.

## Test

`TestExactPositionVerifiesAReplicaWhoseHistoryHasForgottenItsBoot` in `internal/store/storetest`.
