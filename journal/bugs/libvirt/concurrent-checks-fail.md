# One of two concurrent checks of a host failed

**Found by** a model tester of the libvirt fixes. `libvirt check` told the operator to restart libvirtd.

**Cause.** Both probes had one name, and libvirt's "already exists" counted as a missing hook.

**Fix.** A probe waits for the name. Unique names would leave one of libvirt's log files for each check.

**Test.** `TestConcurrentChecksOfAHostPass`.
