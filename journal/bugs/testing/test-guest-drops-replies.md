# The test guest dropped its own replies

**Found by** `TestNetworkLosesNoFrameInMigrationsAndRollbacks` on a busy machine: one datagram was lost in 2 of 11 runs.

**Cause.** The losses fell in the middle of pre-copies that throttled the guest by 98% or more, and not in a pause. The guest's kernel uses `fq_codel`, which drops packets that have waited too long. In the runs that read that qdisc's drop counter, it equalled the number of lost datagrams after every attempt.

**Fix.** The test guest uses `pfifo_fast`. The test's load and assertions are unchanged. No datagram was lost in 10 attempts with a throttle of 99%.
