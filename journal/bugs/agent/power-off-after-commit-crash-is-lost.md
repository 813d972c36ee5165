# A guest that powered off just after Commit was lost

**Found by** a tester (a model) of real guests. The destination's agent was killed while QEMU executed `cont`. The guest wrote a UEFI variable and powered off. The next agent reported the VM as lost, or left the attempt unresolvable, and the next boot lacked the variable.

**Cause.** While Running was withheld, the state machine ignored every exit, and took the failed Resume for a VMM that died before anyone knew whether it had run. Without a crash, a power-off before the end of Resume lost its state in the same way, so `--auto-restart` booted the VM again.

**Fix.** A power-off or a vCPU's failure proves a step. It confirms Commit and ends the copy like any running one, which saves its variables and store positions.

**Test.** `TestPowerOffBeforeTheEndOfResumeConfirmsCommit`.
