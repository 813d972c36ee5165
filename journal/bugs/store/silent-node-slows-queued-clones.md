# A silent store node cost every queued clone 10 s

**Found by** a tester of the fixes (a model). The queue of clones caused it.

**Symptom.** With one of three nodes frozen, 40 clones of 4 MiB took 106 s. Release 0.4.0 took 16.

**Cause.** A copy waits up to 10 s for its third replica, unless that link is down. Each copy has new links, and a dial fails only after 12 s. The copy keeps its slot meanwhile, so the waits, which had run in parallel, added up.

**Fix.** `HasLaggingMember` leaves out a link that has been connecting for 2 s, as the outage reports do. The same clones take 24 s. Imports, and cuts of disks without a VM, wait less too.

**Cost.** A node whose first connection takes over 2 s gets a small copy from its peers. A node that connects and then confirms no write still costs each clone 10 s.

**Test.** `TestMemberThatAnswersNoDialStopsLaggingBeforeTheDialFails` in `internal/store/storetest`.
