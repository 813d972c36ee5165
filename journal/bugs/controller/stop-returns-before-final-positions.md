# A stop returned before the replicas' positions were known

**Symptom.** `TestStopOfALostVMLetsItsReplicasRestartWithOneStoreDown` failed once in four runs under load. Two store nodes restarted just after `vm stop` of a lost VM, and then waited for the third.

**Cause.** The stop only started the request for the final positions. A restart within that round trip lost the answers.

**Fix.** The stop ends when a quorum has answered, or after the survey's timeout of 10 s. A stop whose host left exact positions, or that deletes the disks, does not wait.

**Test.** `TestStopOfALostVMWaitsForThePositionsOfItsReplicas`.
