# A segment stayed below three voters

**Found by** the simulation, in one of 50,000 seeds at commit dbeeca8. Two minutes after the last fault, the VM ran and a segment had fewer than three voters. The faults included store crashes, read errors and a false confirmation. No check of the data had failed.

**Open.** The cause was not traced, and there is no test. `make simulate SIMULATE_FLAGS='-trace 14000031904'` repeats it at that commit.
