# Saving records, and checking it

**Problem.** Any method could change a record and had to remember to save it. The tests passed with 13 of 20 saves removed.

**Choice.** `writes.Edit` returns a record after adding it to the write group, so the assignment is the save. VMs, attempts, stores and segments use it.
Hosts, waves and the disks' grant fields still call `save`. The harness keeps each record that was loaded or written, and compares it with its last encoding after inputs.

| When the harness reconciles everything again | Fields and records that change | Core's tests on a shared machine (23 to 29 s without checks) |
|---|---|---|
| After inputs | 25 | 119 s |
| After 1.5 s without a write, and at each test's end (chosen) | 0 | 71 s, with the build |

The first probably ran ahead of the timers that poll. Its exceptions would also have hidden a missing wakeup, since the check itself supplies one.

**Not kept: writing the owner at its arrival.** That removes the exceptions for `Vm.owner`, `is_active` and `is_lost`, and a migration writes two more records.
Its cost to a large wave is not measured, so the exceptions remain, in `coretest/exceptions.go`.

**Wrong guess.** A 3 ms delay in a synchronized drain was blamed on that write. Its cause was saving the barrier's time, since commands wait behind writes. That field stays unsaved.

**Removing the writes of 20 random functions, of 135.** The run is invalid, since that drain's test failed without any removal. The new check reported 6; 13 are undecided; 1 was the barrier's write.
