# A store node stayed released after its reboot

**Found by** a tester (a model) of the operator's tools. After a failed hook, `store maintenance` and waves were refused for the peers of a node that had rebooted.

**Cause.** Only an open wave copied a node's new boot to its hostless host.

**Fix.** Each connection of the node does.

**Test.** `TestRebootEndsTheReleaseOfAStoreNodeAfterItsWave`.
