# The hook accepted a reconnect timeout of 0

A model tester found it, in the part `clients`. A restart of the agent then took the domain's disks for good.

**Cause.** The check read only `enabled`, and QEMU takes 0 as never.

**Fix.** A boot needs a timeout of 1 to 5 s. A restore or a migration is not refused, since that would strand a guest that exists.

**Cost.** A definition with a longer timeout must be edited before its next boot.

**Test.** `TestUnsafeDomainsAndHostsAreRefused`.
