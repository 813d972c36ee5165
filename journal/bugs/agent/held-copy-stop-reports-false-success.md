# The stop of a held copy succeeded when its host merely disconnected

**Found by** a tester (a model) of the latest fixes. `vm stop ID --force` printed that the VM was stopped, and its VMM was still there.

**Cause.** The new command waited until no host reported the copy, and a disconnected host reports nothing.

**Fix.** It fails if a holder's session ends first.

**Test.** `TestHeldCopyOfAnUnknownVMEndsOnlyByAForcedStop`.
