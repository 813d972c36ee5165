# A reload by a long bind mount of the runtime directory hung the disks

**Found by** a model tester of the fixes to reloads, by reading.

**Cause.** The path was short enough for the socket of the replacement, but not for those of the guests.

**Fix.** The new agent checks the paths of the existing sockets before it takes anything over. The reload fails with the limit, and the old agent goes on.

**Cost.** One directory listing per VM before a reload's pause.

**Test.** `TestReplacementByABindMountTooLongForSocketsIsRefused`.
