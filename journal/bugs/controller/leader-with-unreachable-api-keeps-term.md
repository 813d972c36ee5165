# A leader whose API port was unreachable kept its term

**Found by** a reading of the code by a tester (a model). With a proxy before each of three real controllers, no call was served for the 2 minutes of the test.

**Cause.** The leader's renewals go through etcd's peer port, so no follower took over.

**Fix.** The leader ends its term once no other controller, and at most half of the nodes, have reached it for 15 s. It does so once, until another controller has reached it again, or [has led](isolated-leader-keeps-second-term.md).

**Cost.** The last controller of an external etcd, if most nodes are down too, serves nothing for 7.5 s, once.

**Test.** `TestLeaderWithAnUnreachableAPIPortEndsItsTerm`.
