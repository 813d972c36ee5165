# Status polls during a freeze made the agent kill a live guest

**Found by** a model tester of request histories. After 360 calls of `vm show` on a frozen stand-in, an attempt rolled back and the VM was `lost`.

**Cause.** Each poll left a command in the VMM's socket. Once that was full, Resume failed, and the handoff took every error of Resume for the VMM's death. QEMU's Resume can also fail after `cont`.

**Fix.** `retryUntilExit` repeats Resume and EndMigration inside their one call, until the VMM has exited or the copy is destroyed. A timer instead could fire after the next release, and run two copies. A VMM has at most one unanswered status request.

**Cost.** A guest whose VMM refuses every Resume stays paused until `vm stop --force`, and the agent logs each refusal.

**Test.** `TestErrorsOfALiveVMMNeverEndItsGuest` failed on its first seed. One ordinary seed in 23 now fails 2% of the VMM's messages too. The simulation's logger excuses only that injected error. Not done: a VMM whose record and assignment are both missing is still destroyed, since nothing could serve its disks.
