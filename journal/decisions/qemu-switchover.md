# Who stops a QEMU guest

## Problem

The handoff assumes that the agent decides when to pause: after Ready, after earlier replays, at a barrier's time. The plan
was to send `stop` before QEMU's final phase. QEMU would then record the guest as stopped, and never restart it after a
failed migration.

QEMU does not wait for that. Each time it syncs its dirty bitmap, it compares the pending bytes with bandwidth times
`downtime-limit`, and stops the guest if they fit or are zero. A halted guest has zero after one round. With
`downtime-limit` 0 there is no second sync, so every guest has zero after one round. (`migration_iteration_run` and
`ram_save_pending` in 7.2.22.)

## Options

**Block the stream.** QEMU is always one pipe buffer ahead, and a zero page takes 8 bytes of it. More importantly, a
second round needs a sync, and every sync is a decision to finish. Not built.

**A pending item that QEMU cannot send.** QEMU counts the bits of a block dirty bitmap as pending bytes. An empty bitmap
of 2^20 bits on a `null-co` node, with the bandwidth capped below that per millisecond, did hold QEMU in pre-copy. This was
built. The wrong guess: `dirty_bitmap_is_active_iterate` is true once the guest is stopped, so `stop` would release the
bitmap. But `dirty_bitmap_save_iterate` sends it only in post-copy, and the first two migrations hung in the pause for the
30 s of the stream's timeout. Raising `downtime-limit` after `stop` would work, but QEMU recomputes its threshold only
every 100 ms, which is more than the whole pause. Also, 10.0 and 11.0 never sync again while the total pending is above the
threshold, so they would have had a single round.

**Let QEMU stop the guest, and remove the consequences.** Chosen. It uses only documented features.

- `migrate` starts only once the Machine would permit the pause, and that permission cannot be withdrawn.
- An event reports the stop: at first `pause-before-switchover`, now `STOP`. A goroutine starts the pause deadline then,
  even if the stream is blocked.
- `downtime-limit` is 1 ms, so the agent's own policy still decides for a guest that does not get that low.
- QEMU restarts the guest only on a failure or a cancellation. With a socket, the agent's death is a failure. So the
  stream is a FIFO that QEMU has open for reading and writing, and the next agent opens it by name. After the pause the
  agent never cancels: it lets the migration complete and discards the bytes.

Even a restart by QEMU could not give two running copies, since State is sent only after QEMU reports completion. It
would, however, meet a disk that refuses to start, and QEMU does not notice a refusal.

The cost: a QEMU VM does no pre-copy while it waits for the store or for a barrier.

## The pause

With 8 vCPUs and an idle disk under TCG, on an overloaded machine, the median pause was 36 ms (7 migrations), of which
the destination's load took 15 ms. The guess was that the 256 KiB batch of the frame writer kept the device state back
until State, so that the load could not overlap the save. Flushing every chunk gave 34 ms and a load of 17 ms (11
migrations), which is noise, and was reverted. A trace showed why: QEMU saves all devices in about 1 ms and takes 11 ms to
load them. Not tried: sending `migrate-continue` without the round's last acknowledgement, worth about 3 ms in that trace.

[qemu-downtime.md](../measurements/qemu-downtime.md) replaces the `stop` and the switchover, and finds the gain of flushing with a finer method.
