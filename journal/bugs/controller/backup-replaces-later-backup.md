# After a confirmation, `controller backup` replaced a later backup

**Found by** a model tester of the operator's tools. The wrong file had been restored, and the next scheduled backup destroyed the only record of a snapshot.

**Cause.** The check treated the file like a node, which may come from any earlier generation once the operator has confirmed.

**Fix.** A confirmation keeps the id and last term starts of its parent generation, and the file is compared with those. Refusing every earlier generation would have stopped scheduled backups after each power cut.

**Cost.** About 200 bytes in the leader key. A backup from two generations ago needs `--overwrite`.

**Test.** `TestBackupWithLaterWritesIsNotReplaced`.
