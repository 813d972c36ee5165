# A backup saved a wiped controller's empty records

**Found by** a tester (a model) of the fixes to missing records. A backup to a new file ran just after the controller's start, and exited with 0.

**Cause.** The export did not wait for the store nodes' reports, as other calls do.

**Fix.** A leader's export waits for up to the same 2.5 s.

**Test.** `TestEmptyRecordsAreSavedOnlyOnceTheStoreNodesCouldHaveReported`.
