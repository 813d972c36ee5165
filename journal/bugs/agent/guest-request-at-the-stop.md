# A reset, power-off or suspend at the stop of a migration was lost

**Found by** a tester (a model) of QEMU guests, as a lead. It was reproduced on 7.2, 10.0 and 11.1 by writing the guest's port through the monitor after the stop. A guest whose firmware reset the machine during pre-copy later hit the race by itself, in one of about 50 migrations.

**Cause.** Such a request sets a flag for QEMU's main loop, and the stream lacks it. If the migration thread gets QEMU's lock first, only the source acts on the flag. The destination then ran a guest that waited for its reset or its end. A suspend made the source's QEMU abort on an invalid change of its run state, which lost the VM.

**Fix.** After QEMU has reported completion, the source makes two queries, which take the main loop past its flags. A reset or power-off then fails the attempt. After an abort for a suspend, the source withholds the report of the exit until the attempt is decided, and the destination repeats the request after `cont`. A cancelled attempt also resumes a guest whose reset has left QEMU in `prelaunch`.

**Second fix.** The VM was still lost if that attempt failed, or its destination had an earlier release. From 9.0 on, QEMU now waits between its stop and its save. If the guest has suspended, the agent sends `stop`, which makes QEMU remember that, and cancels. If the agent dies in that stop, 11.1 fails the migration and can run the guest without a wake-up, so the next agent repeats the request. See [suspend-in-precopy-aborts-qemu.md](../qemu/suspend-in-precopy-aborts-qemu.md).

**Cost.** Two QMP round trips in the pause, while the destination loads the devices, and from 9.0 on three before the save. One optional chunk kind.

**Not fixable** before 9.0, so hosts [refuse those versions](../../decisions/compatibility.md). In 7.2.22 only `running`, `debug` and `inmigrate` may become `suspended`. Every stop sets its run state first and then releases the global lock until the vCPUs have stopped, so the main loop can handle the flag before any command arrives. The agent's own `stop` has the same race, and the wait before the save makes the abort certain, which is how the test provokes it. 8.1 and 8.2 abort only after the save, so there the attempt must also fail. No command clears the flag.

**Tried: `ICH9-LPC.disable_s3` at boot.** Such a guest moved from 7.2 to 7.2, 10.0 and 11.1 without that option. But Linux then suspends to idle, which QEMU cannot see. The VM showed as `running`, a migration did not wake it, and `vm stop` timed out. Every suspend would break the documented guest states, so this was not kept.

**Tests.** `TestResetAndPowerOffAtTheStopAreNotLost`, `TestRequestThatQEMUHandlesAfterCompletionFailsTheAttempt`, `TestSelfPauseIsUndoneAfterAReset`, `TestGuestThatSuspendsAtTheStopOfAFailedAttemptSurvives` and `TestGuestThatSuspendsAtTheStopSurvives`, whose last step on 7.2 is an expected failure. Only the second needs the two queries, because the first delivers its request before them.
