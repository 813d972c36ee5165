# A confined QEMU could give itself real-time priority

**Found by** the audit of the promises.

**Cause.** QEMU inherits the agent's `RLIMIT_RTPRIO`, which the kernel checks when the agent raises it for a pause.

**Fix.** QEMU's seccomp filter denies `sched_setscheduler` and `sched_setattr`, also to a wrapper script. The stand-in keeps them: it changes its own policy, and runs no tenant's code.

**Still open.** The other abilities of an escaped guest in docs/security.md. No fix was attempted for them.

**Test.** `TestVMMChangesItsSchedulingPolicyOnlyIfPermitted`.
