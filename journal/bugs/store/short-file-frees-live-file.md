# After a start with a truncated log file, the next start reused another file with live data

**Found by** a tester of the engine (a model).

## How it showed

Each node in turn lost the last page of one file, and was later restarted. 20 MiB of acknowledged writes were then overwritten on all three.

## Cause

The damaged start recomputed the set of files that index pages refer to, in memory only. A merge logs a file's bit only if memory lacks it, so the next replay took that file for free.

## Fix

The first commit of a start logs every difference between the replayed and the verified bits. While any index pages are unreadable, no replayed bit is cleared. A moved block no longer sets a bit.

A log of 0.4.0 may lack bits already. The log format is now 6, and a start whose last commit has version 5 verifies the whole index. The bits are in the first commit of version 6, so a crash repeats the verification.

## Cost

The first start after the upgrade reads all index pages, 0.4% of the data. Release 0.4.0 refuses the log afterwards.

## Test

`TestReplayMatchesMemoryAfterDamage` in `internal/store/engine` compares memory with a replay of a clone after each commit. Without the fix, 25 of 60 seeds lack a bit. `TestFormat5WithAMissingPagedSlotIsRepairedAtTheFirstStart` opens a log that 0.4.0 wrote, with a crash after each operation.

## What failed

Keeping the union of both sets was considered. After a lost commit it keeps removed files in use, which a full node must then create again.
