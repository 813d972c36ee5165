# The remaining client timeouts

## Cause

On 32 cores, with five jobs at once, 32 of 540 `echo` migrations had a request over 200 ms. The report now places the slowest requests beside
the pause. No client retransmitted, and no datagram was lost. The pause took 13 ms and the heartbeat returned after 50, but TCP replies only after
120 to 200. A profile of the destination's vCPUs showed the first 150 ms mostly in QEMU itself and hardly in translated code, which fits TCG's empty
translation cache. Some slow requests began before the pause, during 50 pre-copy rounds.

## Changes

Pairs of runs of 30 or 40 migrations on the same 8-core machine. The cells are the median of each migration's longest request, in ms.

| Change | Before | After |
|---|---|---|
| The guest does not announce itself | 108, 109, 135, 143, 121, 149, 107, 136, 117 | 100, 132, 133, 106, 100, 145, 92, 94, 119 |
| Four vCPUs instead of two | 108, 109, 135 | 63, 94, 122 |

QEMU's `announce-self` also makes the guest run its ARP and IPv6 code. Turning that off would lose the guest's VLANs, so the agent
now writes the RARP frames to the tap, and asks the guest after 300 ms. The source forwards 300 ms longer for it. The table measured the
announcement turned off; the deferred one was not measured alone.

Faults on new huge pages, presumably of the translation buffer, cost a vCPU 8 to 10 ms, up to twice in that time. Touching them beforehand would
serve only TCG on cold memory, and was not built.

Two rounds instead of 50 were expected to remove the rest. They did not: `echo` had 2, 72 and 83 of 200, and in the worse two runs the guest
also fell behind long before and after its pauses. No control ran on those machines, so a regression is not ruled out. `echo-4-vcpus` was added beside it, and had 0 of 600.

The final runs of `echo` and `select` on 32 cores were lost. A round took 2.6 and 3.4 s, and the command's timeout had allowed for less.

## Separate machines

The first wave of 200 guests had 237 retransmission timeouts, and lost frames were the suspect. A guest with that load uses 0.8 cores, and each
8-core machine had ten. With four, the control run had no timeout, and 275 migrations forwarded 6,294 frames and dropped none.

| Run | Moved | Rolled back | Windows of 3 s over 200 ms | End |
|---|---|---|---|---|
| 1 | 119 | 3 | 8 of 10,600, six of them one lost guest's | A source was not safe after 40 s. The script powered it off anyway, which lost that guest. |
| 2 | 156 | 0 | 44 of 11,200 | The same after 70 s, with four guests, which were then down for about ten windows each. |
| 3 | at least 38 | at least 22 | no report | Slower machines, and [another pacer](precopy-pacing.md#open-jitter). A source was not safe after a minute. |

Runs 1 and 2 had 192 and 66 retransmission timeouts. The counts are not per guest, so they cannot be attributed to the lost guests with certainty.
