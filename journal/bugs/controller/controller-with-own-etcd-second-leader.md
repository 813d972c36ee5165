# A controller that had once run alone stayed a second leader

**Found by** a tester (a model) of the controllers. After its flags were corrected, it led an empty cluster beside the real one.

**Cause.** etcd ignores the configured members once it has a log, and nothing compared the two.

**Fix.** A controller asks each listed peer that is no stored voter for its members, and exits if that peer is in another cluster. A directory with a single member waits until all listed peers have answered, because it may also be a cluster that grows.

**Test.** `TestControllerWithItsOwnEtcdIsNoSecondLeader`.
