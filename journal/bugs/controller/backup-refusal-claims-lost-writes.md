# After two confirmations, `controller backup` claimed that writes were lost

**Found by** a model tester of the fixes to backups. After two restores that lost nothing, a backup over a file from before the first was refused with "it has writes that the controllers' records lack".

**Cause.** The records keep only the generation before their last confirmation, so an earlier file cannot be compared.

**Fix.** The refusal stays, because the file may have lost writes, and it now says that the controllers cannot tell.

**Cost.** Such a file needs `--overwrite` once, which release 0.4.0 did not.

**Test.** `TestBackupWithLaterWritesIsNotReplaced`.
