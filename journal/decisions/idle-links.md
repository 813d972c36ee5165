# Idle links

A store node has up to 5,000 links, most of them idle. Each had a timer, a ping and a reply every 400 ms.

| Option | Judgment |
|---|---|
| TCP keepalive every 2 s and a ping every 20 s (commit 047c572) | Every session now repeats its fence each 5 s, so the kernel's probes would add traffic and find little sooner. |
| **One timer for all links, and a ping after 5.2 s without a message** | Chosen. A link with a session sends no ping at all. One that waits for a reply pings as before. |

`BenchmarkIdleLinks` has both ends of 5,000 links in one process. One run each, on a machine with a load above 100: 1.03 cores before, and 0.116 after.
It has pings instead of fences, and the two changes were not measured apart.

**Cost.** A peer that falls silent behind an idle link is found after up to 11.6 s instead of 6.4. A prepared destination's view of its quorum can be that old too.
