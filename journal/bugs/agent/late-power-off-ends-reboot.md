# A guest that powered off after the timeout of its reboot stayed stopped

**Found by** a tester (a model) of the reports, with [a related bug](reboot-leaves-vm-stopped.md).

**Cause.** The leader dropped the request when the host reported the timeout, but the guest had had its power button pressed. Its later power-off looked like its own.

**Fix.** The command still fails at its timeout, and says that a power-off within 30 minutes completes the reboot. A later stop, another boot and `--restore-from` end that. The two kinds of power-off cannot be told apart, so a guest that ignored the button and is shut down from inside within that time boots once more, and one that takes longer stays stopped.

**Test.** `TestGuestThatPowersOffAfterTheTimeoutOfARebootStartsAgain` in `internal/controller/core`.
