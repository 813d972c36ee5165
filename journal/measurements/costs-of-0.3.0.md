# What the fixes of release 0.3.0 cost

Release 0.3.0 is commit e5a5bb6. `cost-of-the-fixes.md` has the measurements.

### Costs

| Fix | Cost |
|---|---|
| Two damaged pages of a last commit lose no write | A second `fdatasync` in every commit. A lone 4 KiB write on a disk takes 46% longer at the median. Sequential writes had 35% and 106% of their throughput in two comparisons, whose runs varied widely |
| A TCG guest arrives with all of its memory | Its pause grows with the memory that it wrote during pre-copy, beyond `--max-pause`. KVM guests have no such cost |
| A deposed leader answers nothing | One commit of etcd in the latency of every read |
| Outdated records harm no disk | The first use of a disk under each leader needs a connected quorum of its replicas. A stop takes one durable write on them |
| A rolled-back controller does not vote | A start without a leader waits 5 s if a member is absent, and up to 40 s more for each one that is silent or has timed out within the last 25 s. A node tries the next controller after one SYN retry |
| A partial write never mixes with a later one | A write that overlaps a pending partial write waits one more storage round trip |
| A guest with full read queues migrates | While a migration throttles a guest, it also limits its disk reads |
| A destination without the store gets no VM | Up to four echoes of 64 KiB per second, disk and store node during pre-copy, and a round trip between the hosts every 250 ms of QEMU's |
| An idle QEMU guest is not rolled back on a busy destination | One round trip per 16 to 28 MiB of zero memory |
| A changing image is detected | An import reads its source's data three times |
| A leader can load a large cluster | From 250,000 segments on, a new disk gets one segment per 64 GiB, and so fewer store nodes and larger moves |
| A large wave does not stall its leader | A wave surveys at most 2,048 segments at a time, which can leave some of its concurrency unused |
| Empty records give no wrong answer | A leader without records answers up to 2.5 s later |
| An old QEMU survives its agent's death | One short process per migration from a QEMU before 10.1 |
| A host that is down blocks no start of a VM that has left it | One more write of the disk's record per failed migration |
| A new boot completes nothing before it has fenced the old one | A QEMU guest with a disk that its firmware does not start boots up to 250 ms later |
| A reset, power-off or suspend at the stop is carried | Two QMP round trips in the pause, beside the destination's load, and three more from QEMU 9.0 on. All fixes together add about 5 ms to the pause of a small TCG guest |
| QEMU survives the end of a migration | A brief stop that no reported pause includes: at a cancellation, for a UEFI guest before QEMU 9.0; also at the start, for a QEMU before 9.1 that has missed a disconnect; and before the next migration of a TCG guest that was suspended |
| A QEMU that dies with its agent costs a rollback | A trace file per incoming VM, and a few short writes to it in the pause |
| The reported pause is complete | An attempt stays `finishing`, and its source unsafe, until the guest's first step. With a destination or a leader of an earlier release, the pause is still a lower bound |
| A disk's reset before a migration is detected | One needless recovery if the destination's agent dies in the first start and every queue has a used index of 0 |
| A repeated console request reaches no later boot | Two writes to etcd per console input with a `request_id` |
| A moved guest is reachable from its source's bridge | One process per bridged NIC during a migration. With STP, or VLANs of the operator's on the guest's port, frames that reach the source after the announcement are lost |
| A store node survives its descriptor limit | It accepts connections up to half of that limit |
| A crashed daemon is restarted | The units disable core dumps, also of VMMs |
| A drain exhausts no agent's descriptors | Each VM reserves 12 more, and 1 per disk and 3 per NIC. A limit of 512 admits 17 small QEMU VMs instead of 37. The packaged unit's limit is 1,048,576 |
| A host remembers a wave's release across a restore | One write to etcd and one round trip for each host of a wave |
| Overwrites behind a waiting replay fill no store node | After 64 MiB of them, all requests of that disk wait for the replay |
| A changed header of a pending write is detected | 4 bytes per pending request in the handoff. The device stops until its reset. Agents of earlier releases do not check it |
| A cold start's wait for its fence survives a handoff | A guest that moves during the recovery of a device reset waits for the fences of all its disks, and 250 ms if one is stopped |
