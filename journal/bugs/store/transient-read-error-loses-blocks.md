# Transient read errors made a recovery overwrite intact blocks

## How it showed

A tester (a model) made the reads of all three nodes fail with `ENOMEM` for 10 s during a recovery. Up to 144 intact blocks were lost for good.

## Cause

The engine reported every error of a read as corruption, and the recovery rewrote a block that was corrupt everywhere as lost.

## Fix

Only a wrong checksum or a truncated file proves corruption. A node that lacks memory or descriptors refuses the read, which is repeated. After any
other error the copy counts with its version and is repaired, but the answer is marked as inconclusive, so the host neither fails the read nor rewrites
the block. Counting a repeated `EIO` as proof was rejected, because an outage of a disk can have any length. The first version repeated a read only after all three members had
answered. With one down it waited for good, which the simulation showed in about one seed of 1,000.

## Cost

A block whose sectors are unreadable on all of its holders waits instead of failing, until it is overwritten or those nodes are removed and abandoned.

## Test

`TestReadErrorsLoseNoBlock` and `TestUnreadableCopyStillCountsTowardAQuorum` in `internal/store/storetest`.
