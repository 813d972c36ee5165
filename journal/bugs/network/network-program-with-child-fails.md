# A network program that left a background process failed every start

**Found by** a tester (a model) of the clients. An `attach` that exited with 0 timed out after 11 s.

**Cause.** Its exit status followed its output through `tail`, which waited for the child to close the pipe.

**Fix.** The agent reads up to a marked line with the status, and discards what follows.

**Test.** `TestProgramEndsWithItsOwnExitStatus`.
