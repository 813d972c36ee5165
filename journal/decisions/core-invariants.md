# Saving records, and checking it

**Problem.** Any method could change a record and had to remember to save it. The tests passed with 13 of 20 saves removed.

**Choice.** `writes.Edit` returns a record after adding it to the write group, so the assignment is the save. VMs, attempts, stores and segments use it.
Hosts, waves and the disks' grant fields still call `save`. The harness keeps each record that was loaded or written, and compares it with its last encoding after inputs.

| When the harness reconciles everything again | Fields and records that change | Core's tests on a shared machine (23 to 29 s without checks) |
|---|---|---|
| After inputs | 25 | 119 s |
| After 1.5 s without a write, and at each test's end (chosen) | 0 | 71 s, with the build |

The first probably ran ahead of the timers that poll. Its exceptions would also have hidden a missing wakeup, since the check itself supplies one.

**Failed: writing the owner at its arrival.** That removes the exceptions for `Vm.owner`, `is_active` and `is_lost`. A migration then writes two more records, and a time
that the test of a synchronized drain compares was one commit (3 ms) later, as commands wait behind writes. Its cost to a large wave is not measured, so the exceptions remain, in `coretest/exceptions.go`.
