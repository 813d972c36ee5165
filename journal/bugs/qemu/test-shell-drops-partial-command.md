# The test guest's shell dropped the start of a command

**Found by** one failure of `TestUEFIVariablesThatAreWrittenInPrecopyMove` on a busy machine. The guest answered a command of 45 bytes as if it were its last three, `ed\n`.

**Wrong guesses.** A flash write that never completes, and serial input that a migration loses. The previous command had succeeded after both migrations.

**Cause.** The command loop ran in process 1, which gets a `SIGCHLD` for each orphan. The previous command had just ended a background loop. BusyBox restarts `read` after that signal, and discards what it has read:
`busybox sh -c 'sleep 0.5 & read a; echo $a' < <(printf abc; sleep 1; echo def)` prints `def`.

**Fix.** The loop has its own process. The product was not involved.
