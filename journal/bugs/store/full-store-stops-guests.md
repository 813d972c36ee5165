# A full store stops the writes of every guest

**Found by** a reading of the documented limits (by a model). The answers come from another reading.

- **Writes to new blocks wait at 90%: inherent.** Disks are thin, so their sizes may exceed the capacity. Such a write can only wait or fail, and the store promises that it waits.
- **Overwrites behind such a write wait at 93%: inherent in the watermark.** They free nothing until it completes, and would take the space of other disks' overwrites. See [store-space.md](../../decisions/store-space.md).
- **One tenant can cause it for all: open.** A disk's size is its only quota. Reserving space per disk would be a new feature.
- **No rebalancing below 87%: no defect.** A node gives replicas away from there on, which is before any write waits.

Two ways in which a full node went beyond its limits were defects, and are fixed: [full-nodes-adopt-refused-writes.md](full-nodes-adopt-refused-writes.md)
and [lost-versions-bypass-repair-limit.md](lost-versions-bypass-repair-limit.md).
