# A start made a pending stop succeed

**Found by** a tester (a model) of the controller. `vm start` withdrew a stop that waited for its mark, and the waiting `vm stop` exited with 0.

**Cause.** The wait treated a VM with no stop request and no copy as stopped. This was a regression from the wait for the mark.

**Fix.** The start records the withdrawal in `stop_failure`, and the wait fails with it.

**Test.** `TestStopFailsIfAStartWithdrawsItBeforeItsMark`.
