# Lost packets that cost 200 ms

## Problem

[Loss probes](network-pauses.md) repair one lost segment of a pause. If Commit and its first retransmission were both lost, the pause was still 229 ms. With one store node down and 1% loss, 0.3 to 1.4% of the requests took over 200 ms, because each needed both remaining replicas. The roofline is one more round trip after the loss is known, so the time is all detection.

## Options

| Option | Result |
|---|---|
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of 20 ms | It worked in a prototype, and covers every message. It needs Linux 6.15, which most hosts lack. |
| More probes on the same connection | Not built. The existing ones did not repair the second loss, probably because the congestion window then admits no new segment. |
| Repeating on a new connection | The handshake takes CPU time inside a storm's pauses, and a lost SYN costs 1 s. |
| Repeating every overdue store request on a second connection | Not built. It doubles the load of a store that is only slow. |
| **Repeating on a second connection that is already open, for the store only after evidence of a loss** | Chosen. It needs no kernel feature and no protocol change, so e5a5bb6 answers it. |

The socket options and the second connection were not timed side by side.

**Commit.** An attempt opens its standby connection once the destination has launched. Only Commit is repeated, after 25 ms: an earlier loss ends in a rollback at the pause's deadline.

**Store requests.** The session notices a request that lacks its quorum beyond the lowest recent latency. Its link pings the silent connection, which alone repairs most tail losses, and 20 ms later the other one. Only if the later ping is answered first does the request move. A slow disk answers both pings and a starved node neither. The bulk connection is the other one, so it now opens with the link. The simulation already duplicates and reorders messages, which is all that a repetition adds.

## Results

Each daemon had its own network namespace behind a router that dropped packets, with BBR and no socket option. Single runs on a busy machine; times in ms.

| Case | Before | After |
|---|---|---|
| Commit lost twice, pause p99 | 224 | 27 |
| One store node down and 1% loss, requests over 200 ms | 467 of 33,230 | 0 of 35,079; the longest took 97 |
| 1% loss on every link, paced handoffs | | 4,641 pauses in four runs: p99 11, longest 81 |

## What failed

- **The standby connection was never used at first.** Commit normally leaves as the answer to Loaded, on another path than the one that armed the repetition, and the unit test called the unused path. Both now go through `sendMessage`. Only the script with real packet loss showed it.
- The three paced runs of 200 s on the busy machine had 3%, 10% and 0.25% of their requests over 200 ms. The last had disks an eighth as large, in the same 8 GiB of tmpfs. A run of 45 s on idle cores had none of 142,605. A full store and a load of 60 are the suspects, but no run without loss was made beside them.

## Cost

A host that was never a destination now has two connections per store node too. A busy host has up to 50 more timer ticks a second. Fences and registrations are not repeated, so a loss can still delay the report that a disk is held.

## With Reno on the store's links

Those links now use Reno ([pacer.md](pacer.md)), so the cases were repeated, with no socket option for the timeout.

| Case | Cores | Result |
|---|---|---|
| One store node down and 1% loss | 8 idle | 0 of 40,226 requests over 200 ms; the longest took 78 |
| Commit lost twice | 8 idle | Pause p99 27 ms |
| 1% loss on every link, 1,767 and 1,850 paced handoffs | 24 at a load average of 100 | Pause p99 12 and 12 ms, p99.9 87 and 82, longest 88 and 83. Over 200 ms: 0.7% and 6.5% of the requests |

Side by side on 4 idle cores each, 32 VMs moved for 45 s at 1% loss on every link. With BBR 151 of 80,532 requests took over 200 ms, and with Reno 257 of 79,319; the longest took 326 and 508. That is one pair,
on vCPUs of unequal speed. So some requests still pass 200 ms under waves and loss together, with either algorithm, and their cause was not traced.

## With a control

The runs above had no run without loss beside them. These have 32 VMs on 4 hosts and 3 store nodes, all on 4 CPUs, first without and then with repeated waves.
They are single runs. The counts are requests over 200 ms, and the longest is in milliseconds.

| Build | Load average | IOPS per VM | Loss | Without a wave | In waves | Longest in waves |
|---|---|---|---|---|---|---|
| c6eaa330 | About 5 at the start | 50 | 1% | 0 of 31,782 | 0 of 66,578, with 341 pauses | 62 |
| With [the budget for repetitions](write-retries.md) | 80 | 50 | 1% | 0 of 9,443 | 0 of 39,002, with 83 pauses | 40 |
| | 146 | 200 | 1% | 0 of 95,353 | 1,659 of 321,826 | 485 |
| | 60 | 200 | 1% | 43 of 38,248 | 18 of 177,773 | 244 |
| | 65 | 200 | None | 0 of 38,172 | 46 of 168,597 | 301 |

At the rate of the earlier pair, no request was slow. At four times that rate, the slow ones came in bursts on 7 to 10 VMs at once, mostly reads, seconds away from those VMs' own pauses.
Such bursts also came without any loss or retransmission timeout, so the shared CPUs explain at least some. Whether loss adds any at that rate needs idle CPUs, and is still unknown.
