# Nothing reported the agent's brief stops of a guest

**Found by** the list of admitted faults (a model).

**Cause.** The agent stops a guest to avoid faults of QEMU: at an adoption, for a woken guest of 0.4.0, and within a migration before QEMU 9.1 or under TCG. Only a handoff's pause was timed.

**Fix.** The agent times each of them, and logs the duration with the VM. They are not added to an attempt's pause, which is one interval that the history's checker uses. From QEMU 9.1 on under KVM, none belongs to an attempt.

**Tried without success.** An agent that dies in such a stop leaves the guest stopped until the next one starts. A client of plain QEMU sent `stop` and `cont` in one write, and closed its socket. QEMU 10.0 and 11.1 each stayed stopped in 12 of 40 runs. The guest's disks wait for that next agent in any case.

**Test.** `TestOnlyTheAgentsOwnStopsAreReportedAsBrief`.
