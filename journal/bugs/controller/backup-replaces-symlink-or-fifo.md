# `controller backup` replaced a symbolic link or a FIFO

**Found by** a tester (a model) of the operator's tools. The command exited with 0, and the link's target kept its old backup.

**Cause.** The path was checked through links, and then renamed over.

**Fix.** The command shares the check of `disk export`, which refuses anything but a regular file, and `-`.

**Test.** `TestBackupRefusesAnythingButARegularFile`.
