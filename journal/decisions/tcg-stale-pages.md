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

## Conclusion

On 7.2, a page is occasionally not sent again after its last change. The evidence points at QEMU: it happens without the agent, the agent
relays the stream without reading it, and several of the addresses are where this guest appears to keep its per-CPU data, which no disk request writes.
The suspected mechanism is that TCG tests a page's dirty bit and only then makes its TLB entry writable, so a vCPU that is preempted between
the two misses a sync. That is recalled from QEMU's design, and was neither checked in its source nor traced. No workaround is known. KVM tracks pages differently.

The event on 11.1 has not recurred and is **not explained**. The guest now prints the version that it found and the one that it expected. A
higher one means stale guest memory, and a lower one a lost write. [Later runs](../measurements/lost-writes-in-a-guest.md) confirm that check.

To repeat the comparison, run five of these at once on 8 cores:

```sh
go test -tags qemu ./test/qemu -run HasTheMemoryOf -qemu-versions 7.2 -memory-comparisons 40
```
