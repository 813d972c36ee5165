# An import that ended under an old leader stayed incomplete

**Found by** a tester (a model) of the upgrade. It exited with 0, a VM wrote the disk, and after the upgrade the VM could not start.

**Cause.** 58714f6 ignored `is_import_complete`, and kept the mark as an unknown field.

**Fix.** The client does not send that field to such a leader, so the import fails and says that it is not recorded as complete.

**Test.** `TestOptionThatTheLeaderWouldIgnoreIsRefused`.
