# A finished wave kept a notice

**Found by** the model tester of waves. It blocked the group's drains, and the next wave moved the VM without its hook.

**Cause.** The final proof gave up during the notice, and the notice's condition still held after the wave's end.

**Fix.** A notice lasts only while its wave is open and about to move that VM, and no wave uses another's. The proof's timeout includes the notice timeout.

**Test.** `TestNoticeOfAFinalProofEndsWithItsWave`.
