# A wave exited with 0 although its patch had crashed a host

**Found by** seed 710271 of the seeded test of waves. An operator moved the proof's VM away just before the patched host crashed. The host was back a second later, and a second proof passed.

**Cause.** A crash counted only through a lost VM, or after 30 s of silence.

**Fix.** A host that an open wave has patched is its suspect if it connects with another boot while it is in service.

**Cost.** To reboot such a host on purpose, an operator cordons or drains it first.

**Test.** `TestEmptyPatchedHostThatCrashesIsASuspectUnlessItWasCordoned`, and that seed.
