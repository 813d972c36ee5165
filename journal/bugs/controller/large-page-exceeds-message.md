# A page of large VMs exceeded the size of a message

**Found by** a reading of the code (by a model). 5,000 specs of 16 KiB are more than the 64 MiB that a client accepts.

**Cause.** Only the count of items ended a page.

**Fix.** A page also ends at 16 MiB, with a token for the rest.

**Test.** `TestPageOfLargeVMsFitsOneMessage` in `internal/controller/core`.
