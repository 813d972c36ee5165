# The stop of a held copy called a running VM stopped

**Found by** a reading of the code (by a model). `vm stop ID --force` ended the copy with the damaged record, and reported the VM stopped while another host ran it.

**Cause.** It looked only at held copies.

**Fix.** It fails, and names the other host or the adopted VM.

**Test.** `TestStopOfAHeldCopyFailsIfAnotherHostRunsTheVM` in `internal/controller/core`.
