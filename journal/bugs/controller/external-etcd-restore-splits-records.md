# A follower kept its cache across a restore of an external etcd

**Found by** a tester (a model) of the controllers. It later led with records that etcd did not have.

**Cause.** Its watch resumed at a revision of another history.

**Fix.** Within a term, each leader key must have the next sequence number. At any other change the follower reads the previous value and reloads if that is not its own. Transactions compare the key's value as well as its revision. The first version gave that read one timeout of 6 s, which stalled a follower on a frozen member and failed an existing test; it is now repeated like a commit.

**Test.** `TestFollowerDropsItsCacheOfAnotherHistory`.
