# A restart made a wiped controller answer from its empty records

**Found by** a tester (a model) of the operator's tools. Three store nodes of an earlier release had no position, and four were refused. After one restart, `vm list` showed no VM and `controller backup` saved the empty records.

**Cause.** The first term recorded the three admitted nodes. In the next they were [a majority that outweighs foreign nodes](foreign-stores-stop-the-api.md), so that fix caused this bug.

**Fix.** A majority counts only if the records had a disk at the start of the term. In the term that creates a cluster's first disk, as many foreign nodes as admitted ones therefore stop the API again.

**Test.** `TestMajorityOutweighsForeignNodesOnlyInRecordsWithADisk`.
