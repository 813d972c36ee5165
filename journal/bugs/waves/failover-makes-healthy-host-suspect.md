# A failover made a healthy patched host a suspect

**Found by** the model tester of waves. The pool had a VM that the host could never run.

**Cause.** What the host offered before its patch was only in memory, and a new leader took it for a host that could run everything.

**Fix.** The wave's record of the host has a hash for each kind of VM that it could run, up to 64. The offer itself can have 64 KiB, which is too much for each host of 100 waves.

**Test.** `TestFailoverDuringAPatchChangesNoRegression`.
