# Useless hedges fill a host's busy link in a burst

**Found by** the script of `hedged-reads-collapse-after-drain`, which failed in 6 of 7 runs on three commits after the read budget. There was no collapse.

**Symptom.** Reads of 1 MiB use 70% of a host's link. In an interval with 12% more of them, 1 to 8% took over 200 ms, and the host received 7% more than its guests read.

**Cause.** A burst makes reads overdue, and the budget lets a tenth of them ask a second replica. That payload queues behind the first on the same link, so it only delays the others.

**Fix.** A hedge that the first payload overtakes costs nine times as much again, up to one full budget. Useless hedges then tend to 1% of the reads, and useful ones keep their 10%.
The script passed 4 of 4 runs, on a less busy machine, with no request over 200 ms in the judged interval and 2 to 3% of extra bytes.

**Cost.** After useless hedges, a read of a slow replica may be denied its hedge. Later reads still avoid that replica.

**Test.** `TestHedgesThatArriveTooLateBecomeRare` has 10% of extra payloads without the fix, and 1.4% with it. A first test with one first-in, first-out link had almost no hedges, and so could not fail.
