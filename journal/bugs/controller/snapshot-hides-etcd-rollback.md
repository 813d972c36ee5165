# A snapshot hid the rollback of an external etcd's leader

**Found by** a model tester of the etcd fixes, on real processes. No release has it: it came with the [confirmed writes](external-etcd-machine-loss-closes-records.md).

**How it showed.** Members A and B commit a `disk create` and its confirmation while C is cut off. The leading controller and every store node die. A is rolled back and wins an election with C.
It commits 60 writes of another key, saves a snapshot (`--snapshot-count 30`), restarts again, and then reaches B. In 3 of 8 runs the next leader opened the records, and `disk list` lacked the disk.

**Cause.** The rule assumed that only a member that lags by 5,000 entries gets a snapshot. A restarted member's log begins at its last snapshot, so it sends one for any lag. B replaced its committed entries beneath an unbroken stream.

**Fix.** A stream ends, and forgets its commits, when the leader key's version does not rise. A claim on rolled-back records has a version that B has already shown. The records then wait for their witnesses. It costs nothing without a rollback.

**Not covered.** A controller so far behind B's events that etcd has stopped queueing them, at the moment of that snapshot, never sees the replaced versions. That was not tried. The model still assumes that a short lag gets no snapshot.

**Test.** `TestMemberWhoseHistoryWasReplacedIsNotContinuous`.
