# A machine that was renamed during its hook no longer counted as released

**Found by** a tester (a model) of the waves. A machine returned under a new host name while its hook still ran, and a second machine with a replica of the same disk was called safe to reboot.

**Cause.** Only the connected host of a machine was asked, and the open hook was on the record of its former name.

**Fix.** A machine also counts as released while a disconnected host record on it has an open hook.

**Test.** `TestMachineThatIsRenamedDuringItsHookStaysReleased`.
