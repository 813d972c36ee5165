# Limits of guests and of libvirt that 0.5.0 keeps

Each was admitted in release 0.4.0. A row says whether its remedy was run or only examined in the code.

## libvirt

**A destination that dies between its lease and the guest's start leaves the source paused.** The proposed proof of no step is that QEMU has started no disk on an unbroken connection. It needs to know that QEMU would have started one, which only the source's stop of a disk shows.
That sign is not exact: `TestAReleasedSourceWhoseGuestHasDisabledItsLastDisk` has a guest whose disk stops as in a pause, and whose `cont` starts none. The proof would resume the source after such a guest had run, so it was not built. Its gain is a window of about a millisecond, after which the same death loses the guest anyway.

**There is no rollback at `--max-pause`.** The proposed remedy is to abort libvirt's job. It was run with libvirt 12.9 and QEMU 11.1, on a source that had stopped its guest:

| Frozen on the destination | `domjobabort` | `resume` | The monitor's `cont` |
|---|---|---|---|
| QEMU, in the last round | Blocks | Blocks | Blocks |
| libvirtd, after the last round | Returns, and the guest stays paused | Blocks | Runs the guest |

So the abort ends neither pause. The last cell would cover one fault by going around libvirt: it taints the domain, and libvirt's job goes on. It was not built, and it showed [a bug](../bugs/libvirt/monitor-resume-before-handoff-loses-memory.md).
Drains set the downtime limit. The agent leaves that of an operator's own migration alone, since a lower one without auto-convergence can keep it from ever ending.

## QEMU guests

| Limit | Remedy, and why it is not there |
|---|---|
| A VM just under the bound on vCPUs and queues can miss its deadline. | [Two changes were run](qemu-device-pause.md), and the rest of the pause is QEMU's serial work. A refusal by measured pauses exists for the second miss. One by the first would let a busy host block a drain for good. |
| QEMU 7.2 can exit in rapid restarts of its agent, and 9.0 is untested. | [Reproduced](../bugs/qemu/old-qemu-exits-in-rapid-agent-restarts.md), and 7.2 is refused by default. Debian packages no 9.0, so it was not run. Refusing it would stop those hosts on a suspicion. |
| An agent's death in a brief stop leaves the guest stopped. | [Sending both commands at once was run](../bugs/qemu/brief-stops-are-unreported.md), and does not prevent it. |
| A UEFI guest that 0.3.0 booted keeps its variables in a file until it moves or reboots. | `vm show` now says so. It was thought that a running QEMU cannot change the flash's back end. It can: on plain QEMU 10.0 and 11.1, `blockdev-mirror` moved the flash to an NBD export, which then got all writes, and a confined guest of 0.3.0 connected to such a socket. That was not built into the agent. The controller would have to give a running owner the disk, and each adoption would have to finish a mirror, all for guests that have not moved during two upgrades. `vm migrate` has the same effect. |
| A runtime directory that is restored under running guests can resume a released source. | Asking the replicas for a later fence proves nothing, since that fence follows the destination's first step. It stays unsupported. |
| A throttled guest was once silent for 341 ms. | [Traced in 11 runs](../measurements/silence-of-a-throttled-guest.md). The long silences are the handoff and the emulator's start on the destination, not the throttle. |
| QEMU 10.0 aborted one TCG boot, and hung in another. | [551 boots of plain QEMU](../bugs/qemu/tcg-boot-aborts-on-10-0.md) repeated neither, and TCG is refused by default. |
| A pre-copy of two vCPUs under KVM took 8 minutes. | That was on an emulated host with one CPU and a deadline of 60 ms. With a long deadline, [all 30 migrations of a later run](kvm-test-hosts.md) completed. Hardware with KVM was not available. |
