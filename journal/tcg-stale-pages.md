# Stale pages of emulated guests on an overloaded host

## The problem

At a load average above 100 on 32 cores, the guest of the rolling upgrade test crashed twice on QEMU 7.2. Separately, one guest on 11.1 found
29 lost writes and 14 stale reads by a table that it keeps in its own memory. All used TCG.

## Experiments

On machines of 8 cores. QEMU 7.2 always had the 8 KiB of padding.

| Experiment | Result |
|---|---|
| The rolling upgrade, two clusters per machine | 10 of 10 passed |
| The same, four or six clusters per machine | 6 of 30 finished runs ended in a segmentation fault, a corrupt heap or a bad page state. In one, every host and store node still ran 58714f6. |
| All RAM of both copies compared before Commit, five guests of 4 vCPUs per machine, 7.2 | One page differed in 14 of about 3,550 migrations |
| The same on 11.1 | None in 1,200 |
| Plain QEMU 7.2 with no disk and no agent, 16 or 24 guests per machine, a kernel that sweeps and verifies its memory | 1 stale word in about 3,600 migrations; none in 1,300 on 11.1 |
| Plain QEMU 7.2, Linux guests that sort and hash | No visible failure in 2,100 migrations. Their memory was not compared. |
| The benchmark's self-checking guest on 11.1, six per machine | No violation in 960 migrations, nor in 2,900 of plain QEMU |

The first probe for plain QEMU found nothing in 3,300 migrations. It rewrote every page many times a second, which repairs a lost dirty bit.

## The cause

TCG notices a write only through a flag in the vCPU's TLB entry. A bitmap sync clears the dirty bits, and then sets that flag in all entries. Three
defects leave an entry without it, so that later writes set no bit. They were read in QEMU's `accel/tcg/cputlb.c` and its history:

| Versions | Defect |
|---|---|
| 7.2 and 11.1, and presumably all | `notdirty_write` and `tlb_set_page_full` test the dirty bit before they take the TLB's lock. A sync between the two is missed. |
| Before 9.0 | The sync of a size that is a multiple of 256 KiB resets no entry. QEMU's commit 03bfc2188f fixed it. The padding avoided it. |
| 11.1 up to 11.1.4 | `victim_tlb_hit` swaps half of two entries outside the lock, and the reset can skip one. Commit 9304830d56 fixed it. |

The padding probably made the first one common: its sync takes that lock once for each dirty page, so the vCPUs spend the sync waiting exactly
between the test and the lock.

## The fix

In all three, the page was dirty at that sync, so QEMU sends it once more. The source agent keeps a hash of each page that is sent after the second
sync. At `STOP` it compares those pages with the guest's memory, and appends the ones that differ to QEMU's last RAM section. From 9.0 on, a page
that is unchanged one sync later is forgotten, so the work in the pause follows the last rounds. Comparing all memory would take a time that grows with it.

After the last sync the comparison took 0.7 to 2 ms. Started at `STOP`, it leaves a median of 0.3 ms.

All RAM of both copies compared before Commit, 4 vCPUs under fio:

| QEMU | Migrations | With a page that the agent added | With a difference |
|---|---|---|---|
| 7.2 with padding, four guests on 8 busy cores | 600 | 3 | 0 |
| 7.2 without padding, and 10.0; half of each with multifd | 80 each | 77, up to 525 pages | 0 |
| 11.1, half with multifd | 80 | 0 | 0 |

The event on 11.1 was **not reproduced**. One stale page of the guest's table would explain it, and that version has two of the defects, but this is
an inference. The guest prints the version that it found and the one that it expected. A higher one means stale guest memory, and a lower one a lost write.

## No more padding

The second row shows that the padding is unnecessary, and with it its stall of about a second per GiB. A guest boots without it once no host of
the earlier release remains.

The cost is that QEMU before 9.0 cannot see part of the dirty set, and may pause too early. A guest that dirties 2 GiB/s from one process rolled back
in 3 of 31 attempts, and moved on the retry. No QMP command flushes the TLBs. The first version collected all missed pages before it sent any, which
held two such rollbacks for up to 2 s.

To repeat the comparison:

```sh
go test -tags qemu ./test/qemu -run HasTheMemoryOf -memory-comparisons 40
```
