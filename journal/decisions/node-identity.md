# One identity, one process

## Problem

A host's boot id is a random number in its runtime directory, and the leader took a new one as proof that the old boot had ended. A second agent with the same certificate therefore made the first one's VMs `lost` and the host "safe to reboot". With the first agent frozen, it also gave the binding answer for a cold start, and the VM ran twice. A second controller with an empty directory had its peers remove the live etcd member.

## Options for hosts

| Option | Why not, or why |
|---|---|
| Refuse a newcomer while the first process is connected | Needed, but it covers only 6 s of a freeze, and nothing after a failover. |
| A random id per process | An agent that restarts after a crash would wait up to 6 s for its old stream to time out. The directory's lock and the bound port already prove that an equal machine, directory and address is a restart. |
| `/etc/machine-id` alone | A clone of the system disk has the same one, and cloning is how certificates get copied. |
| The DMI UUID | Only root can read it, and the agent is not root. The test machine has none. |
| The kernel's boot id as proof of a reboot | A clone has another one too. A runtime directory that is recreated without a reboot needs a second mechanism anyway. |
| An abstract socket that guests inherit | The guests of the previous release do not have it. |
| **Machine id, network cards and a search of `/proc`** | Chosen. |

The machine is the same if the ids match and the two sets of permanent MAC addresses intersect. Hashing the addresses into the id would make a kernel that lacks one card's driver look like another machine. Without cards the handoff address decides.

On the same machine, the leader answers a new boot id with `CheckBoot`, which names the recorded boot and its directory. The agent looks for a process that names a copy in that directory, and for the holder of its lock, and sends a second Hello on the same stream. That costs one round trip per reboot, and passes through a gateway of the previous release. It reads `/proc/locks` because taking the lock, even briefly, could make the real agent fail to start.

A copied runtime directory has the old boot id, so the leader cannot tell. Its agent would find no process behind the copied records and report running VMs as ended. The directory therefore records its own inode and the kernel's boot id, and the agent refuses a mismatch.

Not caught: a second agent on the same machine and network that sees neither the first one's processes nor its directory, as from another container, while the first is disconnected. The store's fence still rejects the older copy's writes.

## Controllers

A copied etcd directory acts as a Raft member as soon as it starts, before any leader could refuse it. So a controller first serves a random token on its peer port and fetches it from its own entry in `--etcd-cluster`. Waiting only when another process answers would let a copy start while the original is down, so it waits for its own token without limit. The cost is that the address must be reachable from the machine itself.

With an external etcd, a controller took over at once from a leader of its own name, so two such processes deposed each other without end. The leader key now has a hash of the origin.

## Stale links

A gateway replays a node's Hello on each new link with the stamp of the node's stream, so the leader could not order two replays, and took the one that arrived last. Refusing every equal stamp would make all of a gateway's nodes, 13,000 in a large fleet, reconnect after one reset. The gateway numbers the Hellos of a stream instead, and names the term that it dialed. Only a gateway of the previous release, which sends no number, gets the refusal.

The first test of this passed with the fix removed. Its proxy also delivered the client's RST_STREAM, on which gRPC discards the buffered messages. It now closes the client's side first.
