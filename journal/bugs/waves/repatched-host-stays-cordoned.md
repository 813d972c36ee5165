# A suspect host stayed cordoned after a good patch

**Found by** the model tester of waves. The second wave exited with 0.

**Cause.** A wave took every cordon from before its start for an operator's.

**Fix.** The wave records a cordon that it has inherited from another wave. A patch ends it, and an abort does not.

**Test.** `TestOnlyAPatchEndsTheCordonOfAnEarlierWave`.
