# A machine that was renamed during its hook could be uncordoned, or get a second hook

**Found by** a tester (a model) of the latest fixes. A VM moved there, and the hook's next reboot lost it.

**Cause.** The fix for the machine's release covered only the quorum check.

**Fix.** `host uncordon` and the start of a hook also look for an open hook of a former host of the machine.

**Test.** `TestMachineThatIsRenamedDuringItsHookStaysReleased`.
