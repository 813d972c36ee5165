# A wave patched two machines of a quorum of old store nodes

**Found by** a tester (a model) of the operator's tools. The VM completed no request during their reboots.

**Cause.** Nodes of release 58714f6 report no machine, which counted as sharing none.

**Fix.** While the host or a store node has that release, the host needs a stored release like any shared machine. It gets one only while no other machine has one, and no quorum needs a node that could run on it. A first fix covered only waves.

**Cost.** During that upgrade, `host drain` of a second host empties it and then fails, until the first has rebooted or is uncordoned.

**Test.** The four tests that end in `WhileStoreMachinesAreUnknown`, in `internal/controller/core`.
