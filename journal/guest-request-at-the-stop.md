# A reset, power-off or suspend at the stop of a migration was lost

**Found by** a tester (a model) of QEMU guests, as a lead. It was reproduced on 7.2, 10.0 and 11.1 by writing the guest's port through the monitor after the stop. A guest whose firmware reset the machine during pre-copy later hit the race by itself, in one of about 50 migrations.

**Cause.** Such a request sets a flag for QEMU's main loop, and the stream lacks it. If the migration thread gets QEMU's lock first, only the source acts on the flag. The destination then ran a guest that waited for its reset or its end. A suspend made the source's QEMU abort on an invalid change of its run state, which lost the VM.

**Fix.** After QEMU has reported completion, the source makes two queries, which take the main loop past its flags. A reset or power-off then fails the attempt. After an abort for a suspend, the source withholds the report of the exit until the attempt is decided, and the destination repeats the request after `cont`. A cancelled attempt also resumes a guest whose reset has left QEMU in `prelaunch`.

**Cost.** Two QMP round trips in the pause, while the destination loads the devices. One optional chunk kind.

**Still open.** QEMU before 8.1 aborts at once if it handles the suspend before it saves the devices, so no copy exists. On any version the VM is lost if that attempt fails for another reason. No command clears the flag, and `disable_s3` would take suspend to RAM from all guests.

**Tests.** `TestResetAndPowerOffAtTheStopAreNotLost`, `TestRequestThatQEMUHandlesAfterCompletionFailsTheAttempt`, `TestSelfPauseIsUndoneAfterAReset` and `TestGuestThatSuspendsAtTheStopSurvives`, whose last step on 7.2 is an expected failure.
