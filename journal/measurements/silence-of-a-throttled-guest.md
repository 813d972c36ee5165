# The silences of a throttled guest

**Question.** The script `throttle-freezes-busy-guest` once saw silences of up to 341 ms. Does the throttle cause them?

**Method.** A Linux guest under TCG on QEMU 11.1 rewrites 128 MiB, is drained at 1 Gbit/s, and gets an echo request every 10 ms. A thread sampled the state, CPU time and run-queue time of QEMU's threads as often, in five runs on both hosts. All daemons were real, and shared 3 CPUs of a machine with a load average of 40 to 100. Two runs had six more busy processes on those CPUs.

| Silence | Longest | What the vCPU did |
|---|---|---|
| Under a throttle of 88 to 94% | 76 ms, and otherwise 46 | It was mostly stopped by the tracer, and ran for 1 to 5 ms. |
| Across the handoff | 107 to 152 ms in ten runs | It slept for the pause of 65 to 80 ms. The destination's then ran for 12 to 58 ms before the first reply. |
| After the handoff | 247 ms, in a run with a pause of 115 ms | The source's had stopped for good. Where the destination's was sampled, it ran throughout. |

**Result.** All 11 runs passed, with one silence over 200 ms in all. The long ones come at and after the handoff, and the destination's vCPU computes in them. That fits an emulator that starts without translated code, which KVM does not need; no profile was taken. The 341 ms did not recur, so that run itself stays untraced.

**A wrong guess** was that other processes starve the throttled vCPU. It waited at most 13 ms for a CPU in any of these silences.
