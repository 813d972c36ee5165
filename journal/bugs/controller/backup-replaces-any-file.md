# `controller backup` replaced a file that was no backup

**Found by** a model tester of the operator's tools. It did so without `--overwrite`, and exited with 0.

**Cause.** Every read error counted as a damaged backup with no records.

**Fix.** A file that is not empty must have the header of this format.

**Cost.** None.

**Test.** `TestFileThatIsNoBackupIsNotReplaced`.
