# Frame forwarding

## Problem

A frame that reaches the source while its guest is stopped is lost, and TCP resends it after 200 ms. With 32 busy connections, nearly every migration costs a client timeout, however short the pause. The source has to know exactly which frames the guest has not seen. QEMU stops by itself, so the agent learns of the stop afterwards.

## Reading the tap's queue, or mirroring it

- **Read the queue.** After the stop the agent reads what is left in the tap, and puts it back for a rollback. It costs nothing before the pause.
- **Mirror the tap** from before pre-copy, and drop the frames that the tap's `tx_packets` shows as read by QEMU, except the last N.

Both were built. QEMU 11.1 under TCG, 32 TCP connections and a 1 kHz UDP stream, no disk load, one run each, on a machine with a load average of 35 to 80. The cells count datagrams, which are about half of all frames.

| | 40 migrations: lost | repeated | 40 rollbacks: lost | repeated |
|---|---|---|---|---|
| Read the queue | 38 | 0 | 5 | 0 |
| Mirror, N = 1 | 7 | 0 | 4 | 28 |
| Mirror, N = 2 | **0** | 28 | **0** | 57 |

So a stopping QEMU takes up to two frames out of the tap that it never delivers. The explanation that fits, though it was not traced in QEMU: it reads one while it waits for the vCPUs and discards it when the devices stop, then reads one more and holds it until a resume. Nothing outside QEMU shows how many it took. A repeated frame costs TCP one acknowledgement, and a lost one 200 ms, so the choice is the mirror with N = 2.

Reading the queue has two more faults. A restarted agent has no descriptor of the tap, and could get one only with the right to trace QEMU. And an agent that dies in the pause takes the frames with it, whereas the mirror leaves them in the kernel for the rollback. That variant was ten lines on top of the mirror, and is not kept.

The mirror's price is one copy of the guest's inbound traffic during pre-copy. It was not measured at high packet rates. The counter starts before the mirror does, so the agent samples both every 10 ms. Their difference is largest, and exact, when the queue is empty.

A packet socket is the obvious mirror, but needs `CAP_NET_RAW`. A second tap with two tc filters needs only `CAP_NET_ADMIN`, also injects frames, keeps their offload headers, and vanishes with the agent.

## What else lost frames

- **Single datagrams, in three runs, just after an agent restart.** The guess was the `stop` and `cont` that restart the disks, and a mirror was built around them. The loss stayed, and 200 such pairs lost nothing. Each loss was at the first mirror of a tap: adding a `clsact` qdisc deactivates the device for a moment. A tap now gets the qdisc before its guest runs, and the extra mirror is deleted.
- **The guest's first replies**, two datagrams, with a program that connected the tap only at `activate`. No forwarding can help a port that is closed while the guest runs. For switches that open a port on RARP, the destination now announces before `cont`, at the cost of one monitor round trip in the pause.
- **One datagram in 120 migrations of the benchmark**, whose TCP and UDP clients send at the same instants. The mirror was on the `clsact` egress hook, where two CPUs can pass in one order and reach the tap in the other, so the counter can point at the wrong frame. Eight concurrent senders reproduced the different orders at once. The mirror is now a filter of an HTB root qdisc, which classifies and queues under one lock. A wider margin was the alternative, but it repeats more frames and has no safe width. Afterwards 140 migrations at 20 IOPS lost none of 253,000 datagrams, and had no retransmission timeout.
- **A fifth of all datagrams**, in two runs at 500 IOPS and a load average of 150, with the guest two minutes behind its TCP clients. The agents counted 25 drops. The likely cause, not confirmed, is the guest's socket buffer: the echo server read one datagram per 32 TCP requests. It now reads them in batches.
- **Late frames.** When the source's bridge hears the announcement before a sender does, that sender's frames arrive on the port to which the bridge would send them, and are dropped. This was found by reasoning about VXLAN, and reproduced with hand-ordered frames in `test/network`. The source pins the address to the old tap until a second after the announcement.

Two more were avoided without being measured. QEMU announces a guest as soon as it has loaded it, before Commit, so its own announcements are off and the agent asks for each one. And a paused destination reads one frame ahead, before it knows the guest's header size, so a placeholder goes first.

## Safe to reboot

The agent withholds the attempt's result until forwarding has ended. The controller already waits for that result, so it needs no new state, and the frame counts travel in it. A networked migration therefore keeps its concurrency slot and the source's memory for at least 200 ms longer.
