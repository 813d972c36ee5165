# A stand-in that froze in the pre-copy paused the guest for 10 s

**Found by** a model tester of request histories. The source released the VM to a frozen destination.

**Cause.** The agent copies a stand-in's memory itself, so neither side asked its VMM anything between the launch and the pause.

**Fix.** The destination's acknowledgement waits for a status of the VMM beside the store's echo. The source asks its own after the first round.

**Cost.** One wake-up of the stand-in per acknowledgement, outside the pause. A check in FinishIncoming would have been inside it.

**Test.** `TestGuestThatFreezesInThePrecopyIsRefusedWithoutAPause`.
