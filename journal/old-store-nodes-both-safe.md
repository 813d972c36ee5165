# A wave patched two machines of a quorum of old store nodes

**Found by** a tester (a model) of the operator's tools. The VM completed no request during their reboots.

**Cause.** Nodes of release 58714f6 report no machine, which counted as sharing none.

**Fix.** While the host or a store node has that release, waves patch one host at a time, and none while a disk is degraded. **Open** for `host drain`, and for hosts that are released outside an open wave: the same rule would keep a drain of several hosts from ending during an upgrade.

**Test.** `TestWavePatchesOneHostAtATimeWhileStoreMachinesAreUnknown` in `internal/controller/core`. `TestDrainReleasesOneHostAtATimeWhileStoreMachinesAreUnknown` is expected to fail.
