# A guest that powers off after the timeout of its reboot stays stopped

**Found by** a tester (a model) of the reports, with [a related bug](reboot-leaves-vm-stopped.md).

**Cause.** The leader drops the request when the host reports the timeout, but the guest has had its power button pressed. Its later power-off looks like its own, which `--auto-restart` does not cover.

**Open.** No fix was built. The two kinds of power-off cannot be told apart, so keeping the request would boot a guest that ignored the button and was shut down much later. The command fails, and says that the VM may stay stopped. `vm start` boots it, and a longer timeout avoids it.

**Test.** `TestGuestThatPowersOffAfterTheTimeoutOfARebootStartsAgain` is expected to fail.
