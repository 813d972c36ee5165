# A migration of a TCG guest lost stores to its memory

**Found by** a tester (a model) of QEMU guests, with a kernel written for the race: a stale page in one of about five migrations on 10.0 and 11.1. On 7.2 the [earlier comparisons](../../decisions/tcg-stale-pages.md) had found one in 250, and the guest of the rolling upgrade test crashed on busy machines.

**Cause.** In QEMU's `accel/tcg/cputlb.c`, `tlb_set_page_full` and `notdirty_write` test a page's dirty bit before they take the TLB's lock. A sync of the bitmap between the two leaves an entry through which later stores set no bit.

**Fix.** Only a page that was dirty at a sync can have such an entry, and QEMU sends each of those after that sync. The first sync is safe, because starting the dirty log flushes all TLBs after it. So the source agent parses the RAM sections of the stream, and keeps a hash of each page that is sent again, or is in the last 16 MiB, which the first round may send after the second sync. Once the guest has stopped it compares those pages with the guest's memory, and appends the ones that differ to the last RAM section. No page is dropped from the comparison while the guest runs: a later sync does not always reset the entry.

**Cost.** The pause of a TCG guest grows with the memory that it wrote during pre-copy. The comparison is in the reported pause, and precedes the deadline of `--max-pause`, since it could otherwise fail every attempt. KVM guests have none. That [breaks the bound on the pause](tcg-comparison-exceeds-max-pause.md).

**Not fixed.** Only the source can repair the stream, so a move from an agent of an earlier release keeps the race. The rolling upgrade test therefore stops the guest in the first round when such an agent is the source, before any unsafe sync. The guest still runs with dirty logging, and has requests pending at the pause.

The 29 lost writes of the [real guest benchmark](../../measurements/real-guest-benchmark.md) fit one stale page of the guest's table. That run recorded too little to prove it.

**Tests.** `TestRepairedStreamHasTheWritesThatQEMUHasMissed`, and `TestDestinationHasTheMemoryOfTheSource`, which is no longer skipped. The tester's kernel found no stale page in 90 migrations on 11.1.
