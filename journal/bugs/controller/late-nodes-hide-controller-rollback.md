# A rolled-back majority elects a leader if the nodes are late

**Found by** the tests on an overloaded machine, and a tester (a model) of the operator's tools.

**Cause.** Without the intact controller, only the nodes know of the later records, and the wait for them is a timer. Nodes that are down or starved miss it.

**Afterwards.** The nodes refuse that leader. When the intact controller returned, the others often panicked with `need non-empty snapshot`. In two runs the cluster went on with the outdated records. In the log of one, the intact and an outdated controller each led with their own records. That was not traced further.

**Not fixed.** [Three](nodes-miss-the-election-delay.md) [fixes](waiting-controller-hides-rollback.md) [narrow](rebooted-machine-ends-election-delay.md) it. A wait for a first node was not built, because it would stop every start that lacks one controller and has no nodes.

**Test.** `TestOutdatedMajorityWaitsForLateNodes`, an expected failure. It covers only the wrong answer.
