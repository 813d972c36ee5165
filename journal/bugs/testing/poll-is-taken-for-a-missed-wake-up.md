# coretest takes a scheduled poll for a missed wake-up

**Found** by seeds 403034 and 406003 of `TestRandomCallsAndRestores`: "a second reconciliation has changed" a record.

**Cause.** The harness was wrong. It reconciles every object 1.5 s after the last write, and assumed that every poll has seen its condition by then. But a polled condition can change without a write. In 403034 the destination of a waiting migration reconnected, and the check came 60 ms before the VM's next poll. In 406003 a VM that polled for a store quorum had its next poll 20 ms after the check.

**Fix.** The check first reconciles the VMs that have a scheduled poll. If that writes, the core is not idle, and the check starts over. Otherwise it reconciles every object as before, so a change of an object without a scheduled poll still fails the test.

**Cost.** None in the product. **Test.** `TestMigrationBeginsWheneverItsDestinationReturns`, in which two of twelve delays failed.
