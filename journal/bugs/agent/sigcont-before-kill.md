# A SIGCONT before the kill of a frozen destination could lose the VM

**Found by** the simulation for the stand-in guest, and admitted for QEMU in [frozen-vmm.md](../../decisions/frozen-vmm.md).

**Cause.** The agent stopped a destination's QEMU with SIGSTOP, checked that it had not resumed, and killed it. A SIGCONT from outside between the last two let the only copy take a step.

**Fix.** The agent also holds QEMU's main thread, which runs `cont`, in a ptrace stop. No signal but SIGKILL ends that. It detaches if the guest turns out to have resumed.

**Cost.** None. Where a security module forbids ptrace, or behind a wrapper that forks, only SIGSTOP remains.

**Test.** `TestForbiddenFirstStepSurvivesSIGCONT`.
