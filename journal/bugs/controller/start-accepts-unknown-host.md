# `vm start --host` accepted an unknown host for a running VM

**Found by** a model tester of the guards.

**Cause.** A start of a running VM succeeds at once, before the host was looked up.

**Fix.** The host is looked up first.

**Cost.** None.

**Test.** `TestStartOfARunningVMOnAnUnknownHostIsRefused`.
