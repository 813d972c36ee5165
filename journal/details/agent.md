# The agent and the handoff: detailed rules

The edge cases and constants behind `docs/internals/architecture.md`, as of commit 1f105c2. The code is the authority.

### Pre-copy

The VMM's driver chooses the rounds. These are the stand-in's rules; QEMU uses them too, but pauses by itself.

The source sends all memory, then the pages dirtied meanwhile, round after round. Each round ends with an acknowledgement, so nothing is queued ahead of the pause. A host runs at most two incoming launches, and two first rounds without channels, at once, to keep CPUs free for its guests' requests.

| Mechanism | Rule |
|---|---|
| Channels | A guest of at least 256 MiB gets one further TLS connection per 128 MiB: at most 16, and at most half of the source's CPUs. A round of at least 4 MiB uses them, and ends with an acknowledgement on each. The failure of one ends the attempt. A destination of release e5a5bb6 gets none. |
| Huge pages | The destination allocates such a guest's memory 32 MiB at a time, just ahead of its data, with `MADV_COLLAPSE`. That needs no setting of the host. Dirty pages are still tracked at 4 KiB. |
| Zero pages | They are sent as ranges, and 2 MiB of them are not allocated. |
| Timeouts | An attempt fails after 15 s in which a connection accepts or answers nothing, however long its round is. |
| Pacer | All pre-copies of a host share one window of bytes in flight: what they have recently delivered in two round trips plus 3 to 9 ms, and at least 512 KiB. So they take the link's idle time and build no queue ahead of disk requests. The window doubles while a full chunk is acknowledged within 1 ms. They write on at most half of the CPUs and three quarters of `GOMAXPROCS`, in chunks of 256 KiB, or 1 MiB once the window has 16 MiB. While the link is full and over 64 KiB wait in the sockets to the store, they send only one chunk per 15 ms. |
| Order | Later rounds go first, and then the first round with the most memory left. Every attempt sends at least 256 KiB in 100 ms while the link moves. |

| Dirty memory after a round | Action |
|---|---|
| At most 128 KiB | Pause. |
| Over the budget, after a round of an eighth of the memory, and on course to send it more than twice | Throttle as far as that limit needs. |
| Twice the memory and 512 MiB are sent, and it has not shrunk by two fifths | Pause if it fits the budget. Otherwise multiply the vCPUs' running time by 0.6. |
| Still shrinking by a fifth per round | Another round. |
| No longer shrinking, and it fits the budget | Raise the 128 KiB by a quarter and send another round, since I/O dirties memory in bursts. A throttled guest pauses at once. |
| Over the budget, and over half of the memory | Multiply the vCPUs' running time by the share of clean memory, or by at least 0.2. |
| Over the budget, and not shrinking for two rounds | Multiply it by 0.6. The first such step waits until these rounds have sent half of the memory, or for a second. |

The budget is what the best rate seen, or at most 1 GiB/s, sends in an eighth of `--max-pause`. A throttled guest keeps at least 1% of its running time. At a lower `--max-throttle`, a dirty set that has stopped shrinking starts the pause if it fits four budgets, and otherwise ends the attempt. Its disk reads are limited to the same share of that rate, and at least 5%.

The queue depth is never lowered, and there is no post-copy: a source that reports done can be powered off.

### Priority

A pause is a chain of wake-ups, so on a busy host its length is mostly waiting for a CPU.

- The source announces the pause and waits for the answer. Both agents and both stand-in guests then run in the real-time scheduling class until it ends, or for at most 300 ms. This needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO` of 2, which the systemd unit sets; without either, or with `--realtime-pause=false`, pauses run at normal priority.
- In a synchronized drain, a stand-in guest's pause is announced up to 600 ms before the barrier's time, and the agents have priority from then on. The pauses then coincide, because no announcement waits behind another VM's pause.
- The destination of a synchronized attempt touches 6 KiB of heap per pending request, for 128 to 2,048 requests. From the announcement until 400 ms after the barrier, both agents' heaps may grow by 192 MiB without a collection.
- A replay of over 128 requests waits for the host's pauses, for at most 120 ms, and among four or more pauses so does every first request. The start of its disk does not.
- After four or more pauses at once, a host sends the explicit fences of all its new disks together, at a random time 200 to 800 ms later. A request carries its own fence, so only the report that the disk is held waits.
- Reports to the controller and the teardown of old copies wait for the host's pauses, for at most 300 ms. After four or more pauses at a barrier, teardowns leave the replays 1 s, and then begin 100 ms apart, within 3 s.
- Channels and a stand-in guest's first round also wait for the host's pauses, and a stream has at most 256 KiB unsent, so that no queue stands ahead of them on the link.
- A pause that lasts over 10 ms probes its connection, so that TCP repairs a lost segment without its 200 ms timeout. A Commit that is unanswered after 25 ms, or three round trips, is repeated on a second connection, which the source opens during the pre-copy. While a host has four or more pauses open, the two wait for 60 and 70 ms.

## States

The space for a record is reserved before the host accepts a VM or an attempt, so no later save can fail for lack of space or descriptors. Of the VMs that have left or ended, the latest 256 keep their records, and the others only their grant floors. The table of floors keeps 64 KiB allocated, so a full host can still revoke the grant of a start that it has refused.

- the source's VMM does not answer, or cannot migrate with the options;
- the destination is silent for 15 s, or its round trip stays above 7/12 of `--max-pause` (46 ms) and above 5 ms, for 1 s after its first sample;
- the destination cannot launch the VMM or reach a quorum of some segment. Until the pause begins, it acknowledges memory only with an echo from a quorum that is at most 1 s old. A host's disks share those echoes, and the last rounds before a barrier rely on that of their announcement;
- the destination's runtime directory is full, or its agent would have fewer than 64 file descriptors left, besides those that it reserves for each VM's queues and outgoing migration.

It is also refused once the destination has lacked a quorum for its grant for 10 s, as when a restarted replica is unverified. A slow store refuses nothing. Each result names the side that failed, if that is known, and whether a retry would fail again.

After the release, only the destination's answer counts, and the source asks every 500 ms. The answer is Running once the guest has taken a step, or Aborted if its VMM dies before that. Meanwhile the VM is paused, **in doubt**. A destination whose VMM is still starting the guest says so every 250 ms, for up to 10 s, and the source then waits for Running although a fence is raised. If a fence, or the destination's hold of every disk, ends the source's wait, the controller extends the reported pause to the first step that the destination reports. Until then, or with a destination of release 1396873 or earlier, it is a lower bound. A destination that has lost power answers Unknown, which does not let the source resume, because the VM may have run there. If no replica's fence shows that it did, the VM stays paused until `drainless migration resolve --restart`.

## The agent

A forced stop waits for none of these. A restarted agent adopts each VM in the background, and keeps trying while the VMM exists, so a frozen or damaged one delays no other. It destroys orphans, which no record names, in the background too. A damaged, truncated or missing record is rebuilt once the VMM answers that its guest runs. Until then the copy is held, and ends only by `vm stop --force`, which takes the id of a VM that has no record, or when another host runs the VM. If it ends, the host refuses the VM until it reboots. The final store positions of a VM stay in the runtime directory until the controller has stored them.

An agent runs on one Go processor while that is enough, which avoids most thread wake-ups. It takes up to `GOMAXPROCS` under load and while a handoff is open.

An agent offers all memory of its machine or cgroup but a sixteenth and 1 GiB. It maps the memory of all its guests, so it raises their OOM score adjustment by 1,000 to keep the kernel from choosing the agent first.

| Wait | Bound | Then |
|---|---|---|
| A VMM's answer to a command | 10 s | The attempt or command fails. |
| The resume of a rollback | 10 s | The attempt ends with that reason. The guest runs if its VMM recovers. |
| The first step after Commit | 10 s | The VMM is killed and the source resumes, unless the guest has stepped or started a disk. |
| The first step of a cold start | 10 s | The VMM is killed. |
| A launch | 30 s, and 5 s per GiB | The VMM is killed. |
| The launcher | 5 s | It is replaced. |
| A shutdown | The stop's timeout | The stop fails, and the guest runs on. |
