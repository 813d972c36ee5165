# An old leader ignored the options of a new command

**Found by** a tester (a model) of the upgrade. Under 58714f6, `vm start-lost --host` started every lost VM, and `--nic` left a VM that could never boot again. Each exited with 0.

**Cause.** A leader ignored the fields that it did not know, and the client never asked for its release.

**Fix.** A leader now refuses any unknown field. For the two earlier releases the API client has their fields, asks each leader once for its release if a request needs that, and refuses in its place. Under 58714f6 that also refuses imports, and a `vm stop` without `--force`, which that release would end with a kill.

**Test.** `TestOptionThatTheLeaderWouldIgnoreIsRefused` and `TestUnknownFieldIsRefused`.
