# Huge pages for guest memory

## Problem

With 16 channels and 4 KiB pages, an 8 GiB stand-in moved at 1.7 and 1.9 GiB/s, for 2.1 CPU-seconds per GiB on the source and 3.9 on the destination. With huge pages the same code moved it at 7.3 to 7.6 GiB/s, for 1.4 and 1.6. The hypervisor was busier during the first two runs, so this overstates the gain somewhat.

## Options

| Option | Result |
|---|---|
| hugetlbfs, or `shmem_enabled` | Not built. Each needs a setting on 40,000 hosts. |
| `MADV_COLLAPSE` on the memfd | Shipped. It needs one page in each 2 MiB and an aligned mapping. Any other aligned mapping then maps whole huge pages, in 2 ms per GiB, and freeing takes 10 ms per GiB. |
| Unmapping that one page before the collapse | Shipped. 0.14 CPU-seconds per GiB instead of 0.20 (median of 15, 8 threads). |
| `fallocate` for that page | 0.13, but every caller would need the descriptor. |

## What they cost

The guest was Linux with 512 MiB under TCG, running pgbench. These figures compare copies of its memory.

| Counted in units of | 4 KiB | 2 MiB |
|---|---|---|
| Changed in 0.4 s | 4.4 MiB | 204 MiB |
| Changed in 2.4 s | 14 MiB | 248 MiB |
| Not zero | 399 MiB | 426 MiB |

- **Dirty tracking** by huge page would send 17 to 46 times more, and never converge. It stays at 4 KiB: the stand-in, TCG and the disks mark a bitmap in software, whatever backs the memory. KVM was not measured.
- **A mostly zero guest** costs up to 2 MiB for each touched page, here 7% more memory. Allocating everything would have been simpler, but costs an empty 48 GiB guest all of its 48 GiB, so the stand-in's destination mirrors the source's holes. A page that the guest first touches in its last millisecond can then fault in the pause, as one 4 KiB page.
- **Cold memory.** The test machine returns free 2 MiB blocks to its hypervisor after 2 s, and their first use costs 4 to 5 CPU-seconds per GiB. Small pages mostly come from fragments that stay warm.
- **Small guests.** With huge pages for every size, `paced.yaml` used 149 CPU-seconds in the hosts instead of 162, but its pause was 1.70 ms at p50 and 9.7 at p99. Two runs without them had 1.16 and 1.15, and 4.9 and 7.0. A second run with them met a contended hypervisor (8.3 and 50). Guests under 256 MiB therefore keep small pages.
