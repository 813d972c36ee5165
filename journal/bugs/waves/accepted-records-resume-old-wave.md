# Accepted old records resumed an aborted wave

**Found by** a tester (a model) of the controllers. After a rollback and `--accept-old-records`, a wave that had been aborted ran again.

**Cause.** The flag began a new lineage without the marks of a restore.

**Fix.** The flag acts once a node is refused, so a forgotten one leaves current records alone. The next term applies the marks before it loads the core. The leader key says that they are due, so a successor completes them after a crash.

**Test.** `TestOnlyOutdatedRecordsAreMarkedWhenAccepted`.
