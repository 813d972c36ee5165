# Saving records, and checking it

**Problem.** Any method could change a record and had to remember to save it. The tests passed with 13 of 20 saves removed.

**Choice.** `writes.Edit` returns a record after adding it to the write group, so the assignment is the save. Every record uses it, and `save` is gone.
A static test finds each assignment to a record field. It fails if two packages write the field, or if the assignment bypasses the group outside 31 listed functions, each with its reason. The harness keeps each record that was loaded or written, and compares it with its last encoding after inputs.

| When the harness reconciles everything again | Fields and records that change | Core's tests on a shared machine (23 to 29 s without checks) |
|---|---|---|
| After inputs | 25 | 119 s |
| After 1.5 s without a write, and at each test's end (chosen) | 0 | 71 s, with the build |

The first probably ran ahead of the timers that poll. Its exceptions would also have hidden a missing wakeup, since the check itself supplies one.

**The owner is written at its arrival.** That was first rejected for its cost, which left exceptions for `Vm.owner`, `is_active` and `is_lost`. A migration now writes 7 records in three groups instead of 5 in two.
An open attempt's state, result and hold decide when it ends, so they are written too. That added one record to a migration, and removed the step that put a VM and its attempt into every group together. The exceptions that remain in `coretest/exceptions.go` are an attempt's progress and statistics, the barrier's time, a store's log position and one statistic of a wave.

**Predicates and views.** A second static test follows the call graph from each function whose name starts with `is`, `has`, `can`, `get`, `find`, `list`, `describe`, `explain` or the like. It fails if one reaches a write, a command, a work queue or a timer. It found six, among them `getOwner`, which could create a host's record, and `shouldAbandonMove`, which armed a timer. It does not see assignments to fields outside the records.

**Text in decisions.** Decisions read fields. A text is compared only where another program fixes it. Two `upgrade.go` files convert the reasons of earlier releases into `is_dropped_by_restart` and `stop_failure`. The embedded etcd has two untyped errors and a log line, and QEMU has only its output.

**Wrong guess.** A 3 ms delay in a synchronized drain was blamed on that write. Its cause was saving the barrier's time, since commands wait behind writes. That field stays unsaved.

**Removing the writes of 20 random functions, of 149.** Each mutant still assigns its fields, and does not add the record to the group. The tests with random faults were skipped.

| Result | Mutants |
|---|---|
| The harness's comparison fails | 5 |
| An assertion fails | 2 |
| Only the static test fails | 10 |
| Survived until a test of an upgrade was made stricter | 1 (`SaveUpgradedHosts`) |
| Survives | 2 (`adoptVM`, `startWait`) |

The guess was that the comparison would catch nearly all. It cannot where another edit puts the same record into the same group, which is usual now that each assignment saves. The two survivors are of that kind by a reading of the code: a host's or store's Hello writes its record anyway, and an adopted VM's first report raises its grant counter.

**Removing 20 whole statements.** `tools/mutate-writes.py 20270110 20` also removes the assignment, so the static test cannot help. Three of the 20, from 179, survived: a disk's mark after an unrecorded migration, the tombstone after a start that presumed a host down, and the record of a host that only the replicas know. `unrecordedcopy_test.go` now fails for each. At that rate about 25 of the other 159 have no test of their effect.

**Removing every write.** That estimate was too low. The tool now compiles once, with a switch around each write, and runs only the tests that reach it.

| Step | Survivors |
|---|---|
| The first run over all writes | 68 of 200. No test of the core reached 27, mostly of snapshots, disk settings and hot-plug. |
| Rules for every written record in the harness, simulated nodes that take those commands, tests of the rest, and a pattern that also finds writes through an alias | 21 of 263 |
| Tests of those, and of two new writes; three redundant writes deleted in all | 0 of 265, at commit 51cad858 |
| A new seed, 202701100731 | 0 of 20 |

The hope was that shared invariants would catch most. Rules for a record's fields and for a wave's count of emptied hosts cover only about six. Most survivors were effects that no scenario produced, so they needed about 45 short tests in virtual time.
The pattern finds only statements of one line, and a statement that assigns several fields is removed whole. Nothing makes a new write get a test, except running the tool.

**Size of `Core`.** It had 496 methods, and 445 after the grants had moved. Machines and controllers took about 90, waves about 130, and features, attempts, calls and the store API 34. It declares 196. The calls of the operator API that moved are promoted from three embedded services.
