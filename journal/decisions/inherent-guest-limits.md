# Limits of guests that remain

**Found by** the audit of the documents (by a model). Each was examined again by reading this code and QEMU's. None of the remedies below was built, unless a row says so.

| Limit | Why it remains |
|---|---|
| A source loses power in the pause, although the destination has loaded the guest. | The destination cannot tell that from a source that rolled back, ran the guest and then lost power. Those steps can have sent frames before any replica saw a fence, so running the copy could repeat them. |
| A destination loses power at Commit, or its QEMU dies after `RESUME`. | The same holds for the source's paused copy. Where a proof of no step survives, the source now [resumes](../bugs/qemu/qemu-dead-with-agent-leaves-vm-paused.md). A fence before the first step would add proofs, but put the store's latency into every pause. |
| A guest stays paused while its source's agent is down. | Only that agent knows whether it has released the VM, and a frozen one can still do so. A second process with that right would have the same fault. systemd restarts a crashed agent. |
| A boot loader hangs under TCG. | QEMU's own back end [has the same fault](guest-console.md), and vhost-user has no message that invalidates a translation. Tried on plain 7.2 and 11.1: `stop` and `cont` keep the translation. A write through the GDB stub drops it, but stops the guest, and with it the disks, and every read would need one. The expected failure is `tcg-runs-overwritten-code`. |
| Some guests cannot migrate. | QEMU refuses to load a corrupt ring, and 11.1 a disk with `SIZE_MAX`. Editing the stream would change a device under its driver. `vm stop` frees the host. A distant destination needs only a longer `--max-pause`. |
| A malformed ring stops its device. | A broken ring cannot be trusted with completions. QEMU's own devices also drop them after `virtio_error`, until a reset. |
| A pause repeats or reorders frames. | QEMU does not show which of its last two frames it has delivered, and repeating fewer [loses frames](frame-forwarding.md). A dead agent cannot forward any. Open vSwitch has still not been run. |
| Requests and a full console wait while the agent restarts. | The agent is the disks' back end. Any finite buffer of the console must block the guest or lose output. The expected failure is `requests-wait-for-agent`. Tried on plain 7.2: QMP's `add_client` reconnects a disk in 4 to 150 ms instead of 0.7 to 0.9 s. It only shortens the wait, and a second way to reconnect is a risk on versions that miss disconnects, so it was not kept. |
