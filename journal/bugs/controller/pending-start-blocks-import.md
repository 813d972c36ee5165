# A start waited for an import that it prevented

**Found by** a reading of the code (by a model). After a restore, a start learned from the replicas that an import was interrupted. It waited for good, and the import that it advised was refused, since the disk was in use.

**Cause.** The start waited whether or not an import ran.

**Fix.** It fails unless one runs.

**Test.** `TestStartDoesNotBlockTheImportThatItsDiskNeeds` in `internal/controller/core`.
