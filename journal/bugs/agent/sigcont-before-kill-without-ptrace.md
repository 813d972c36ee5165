# Without ptrace, a SIGCONT before the kill of a frozen destination lost the VM

**Found by** a model tester of earlier leads. The guest took a step and was killed.

**Cause.** `ForbidFirstStep` ignored a failed hold, which [the earlier fix](sigcont-before-kill.md) had admitted.

**Fix.** A QEMU that cannot be held is not killed. Freezing its cgroup would need a delegated cgroup per VMM.

**Cost.** Without ptrace, a destination that freezes after the release keeps the guest paused until it is continued or killed.

**Test.** `TestFirstStepIsNotForbiddenWithoutPtrace`.

The tester's script waits for a change of the destination's record after QEMU's load. Since the pause has one round trip less, that change precedes its first look, and it freezes QEMU too late. A copy that freezes QEMU 200 ms after the load passes, with and without ptrace.
