# A migration lost the UEFI variables that were written during pre-copy

**Found by** a tester (a model) of operators' reports. A guest created a variable every 100 ms through a migration. After the next boot a third were missing, including one written after the migration, because OVMF stops reading its log at the first gap.

**Cause.** QEMU's flash device does not mark the pages that it writes, so a migration sends the flash once.

**Fix.** The source agent parses the RAM sections of the stream, as for [stale pages](tcg-stale-page-on-11-1.md). In the pause it compares `qemu.variables` with what was sent, and appends the pages that differ. The stream keeps QEMU's format, so a destination of an earlier release loads it. Failing the attempt after a write was rejected: a guest that writes continuously could never leave.

**Cost.** One read of 528 KiB in the pause. A UEFI guest cannot leave a QEMU whose stream has a format that the agent does not know. A source agent of an earlier release still has the bug.

**Test.** `TestUEFIVariablesThatAreWrittenInPrecopyMove`, on three versions, and `TestRepairedStreamHasTheWritesThatQEMUHasMissed`.
