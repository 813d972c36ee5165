# A QEMU guest that rewrote zero pages was refused for a link that was not slow

**Found by** a tester of the clients (a model). Release 0.4.0 has it too.

**Symptom.** A nearly empty KVM guest of 1 GiB cleared the same 8 MiB again and again. With `--max-throttle 0` all five attempts were refused: "the link sends 1.9 MiB/s", on loopback. By default one of 2 GiB was throttled by 64 to 95%. It moved without a throttle if it wrote data to those pages.

**Cause.** The budget was the best rate of sent bytes, which omit zero pages. It was compared with QEMU's dirty set, which includes them. [The earlier fix](zero-pages-stall-qemu-precopy.md) covered only a guest that the policy had accepted.

**Fix.** The policy also keeps the best rate at which a round has covered memory. A dirty set fits if both that rate covers it and the link sends its data within the budget. Its share of data is the higher one of the last two rounds. The first round does not count, since empty memory says nothing about what the guest writes. Ten of ten attempts now complete without a throttle.

**Rejected.** Counting zero pages as sent would give an empty guest's first round a rate of about 1 GiB/s on any link, and so put too much data into the pause.

**Cost.** A guest that turns from zeros to data just as QEMU stops it can roll back. One that alternated every 150 ms on 500 Mbit/s had no rollback in 20 attempts, and the same throttle as before.

**Not changed.** Stand-ins and guests without multifd keep the link's budget. The same guest with 200 MiB was not refused.

**Test.** `TestZeroPagesCountTowardsTheBudgetByTheirTime` in `internal/vmm/precopy`.
