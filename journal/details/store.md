# The store protocol: detailed rules

The edge cases and constants behind `docs/internals/store.md`, as of commit 1f105c2. The code is the authority.

## Writes

Each request carries the watermark; an idle host sends it after 100 ms (after up to 1 s if that happens often) or when it closes the disk, and an import
waits until a quorum has it, and up to 10 s for every reachable member to have all its writes. A new epoch sends none until its
replayed writes are on a quorum, because its first watermark settles the earlier epochs too, nor until a quorum has listed its cuts. Until then overwrites free no space. If a replay
therefore lacks space, the agent runs a recovery and repeats the replay, and reads wait meanwhile.

## Reads

| Situation | Cost |
|---|---|
| Healthy storage | One round trip to two members, and one payload |
| The mean read latency is unknown or at least 20 ms | All are asked at once, and for the payload too, so the read costs the second fastest. This covers reads of up to 64 KiB, and 8,000 blocks a second per disk; other reads ask for one payload. |
| Two nodes are down or avoided, or there is a learner | All are asked at once |
| One of the two is silent for the hedge delay | The third is asked, and reads avoid the silent node for 100 ms |
| The payload is one hedge delay later than two other replies | The others are asked for it, and reads avoid that node for 100 ms |
| The payload is stale or corrupt | The others are asked at once |

### Links

A link uses the highest protocol version that both ends offer by TLS ALPN, or the lowest if one offers none. It is down
after 6 s without a byte while it waits for a reply, or when a connection attempt has taken 12 s. An idle link sends a ping every 5 s.

A probe exchanges 12 KiB, more than a jumbo frame, in both directions with a quorum of each segment. It has no epoch, so it raises no fence and
waits for no storage. It fails when links go down, as they do on a path that loses large packets.

While requests take 64 ms or more, a link may hold a read, a write or its reply for 1/64 of that latency, at most
64 ms, so that one packet carries many. Fences and other control messages leave at once and take the held ones along.
A new session has no latency estimate, so it sends its replay at once too.

## Grants and holding

Every disk of a running guest has a session. If the guest stops a disk, the agent starts one within 500 ms that submits and settles nothing.
Every 5 s a session repeats its fence to each member that has answered no read or write meanwhile, and thereby learns new configurations, new members' positions
and a later owner's fence. A host sends the fences of all its disks together, and they cause no commit.

## Recovery

Each reply in step 1 also tells how many blocks the node can add. If the rewrites would not fit on a quorum, the recovery writes nothing and
keeps collecting, until a node has space or another pair of members has fewer unsettled writes. The writes that only the
remaining member has were never acknowledged, and the seal voids them. The disk is meanwhile stalled, and the full nodes are named.

A seal names the one that it inherits. Replicas keep that chain until all three voters have the current seal and there is
no learner. A replica that missed two seals gets the chain from the recovering host or from a peer before it serves.
A chain of over 512 seals loses its middle. A replica that has an unsettled write from an epoch whose seal is gone
discards that write, and copies the segment again. Until that copy ends, the
discarded blocks stay on its disk under a separate key, and replace those that are corrupt on a source.

## What a host remembers

Per disk, 16 KiB in the runtime directory hold the epoch, whether recovery is pending, and per segment the seal
and each member's last acknowledged position with its tag. They are valid after every single store, and travel in a handoff
as 32 bytes plus 128 per segment, or 168 once the disk has had a learner. When a VM stops, or an import or export ends, the controller stores that form with
the disk, and the next cold start takes the positions from it. The controller merges each state with the stored one and
keeps the later position of each member, so a delayed state cannot replace a newer one. It also keeps the last user's state as it
is. Its positions are *exact* as long as no later grant may have been used, and only then verify a replica.
The copy that an unresolved handoff discards, and an import or export that fails or is interrupted, leave their states too.
A start that is stopped before its guest runs keeps them exact if its host answers that it never ran the VM under that grant.
Earlier releases did not record unused grants, so their states are exact only if no grant at all followed them.
A host of such a release presents every position as exact, so it gets an inexact one only of a store node of such a release.

## Repair

A voter also reports the members to which it has had no link for 3 s. While a host has no link to a member of a running guest's disk, it tells the others every 2 s, and they report that for 5 s.
A first dial counts after 2 s, so health is a few seconds old, and a report outlasts a migration until it expires.
A voter also reports by itself that its host cannot reach it once its watermark has risen twice,
at least 2 s apart, while the owner had no connection to it. That lasts until the owner connects, or for a minute after the last rise.
No pull is sent while the open commit has 16 MiB.

### Damaged blocks

A member reports the versions that it has no intact data of: those that are corrupt or lost in its own log, and those that it lacks
and a peer has only corrupt. Their segment is degraded, and the member repeats its catch-up, until they are repaired or overwritten.

A corrupt version that both peers have settled past without having it is the replay of a write that a forwarded outcome has completed. It is repaired from
a peer's older version if that has the same checksum.

A replaced voter may have the only intact copy. The controller names the *former replicas* to each member with damaged blocks, which asks
them for exactly those versions. Until every one has answered, none is dropped, and a read that finds no intact copy waits.
`store abandon NAME` ends the wait for a node that will not return.
Only the incarnation that held the replica completes its search, also after a rebuild on the same node. If the node runs on an empty or rolled-back directory,
the wait lasts until it returns with the previous one, or until `store abandon NAME`, for which it need not be stopped.
A replaced voter that returns as the learner is awaited until its move ends.

A read or a recovery that finds no intact copy on two voters waits for the third. After `store abandon` of that node, the controller keeps naming it to the
members with damaged blocks, which name it in their replies for 3 s. A host without a link to it then treats the block as lost.

## Membership

If two voters have no intact copy of a block, the learner waits for the third, until the block is overwritten or `store abandon` gives that
voter up. It ignores a corrupt version that both other voters lack. Only if both sources have the version, which proves that it was on a quorum, does it go on after
5 minutes. It then stores the version without data, as a damaged block, so that no read returns an older one.
A third voter that has returned rolled back serves no copy, so the learner waits for it too. After `store abandon` it is searched as a former replica, which repairs the blocks that it still has.

While a cluster has a daemon without the feature `joint-configurations`, a dead or wiped member is replaced without a learner.
Its successor copies from both peers, and answers no host until then.

## Verification

While a host waits, a full node stores a version that it lacks as a damaged block, if both peers have its data or one peer has lost all of its own.
A version that only one peer has may be unacknowledged, so the node copies it into the space of a recovery. If those versions do not fit, it stays
unverified. With two such voters the disk waits until either has space or is replaced, and `vm show` says so.

## Rollback detection

A host or a peer must prove its position. Each reply has a 64-bit AES CBC-MAC of it, the *tag*, under a key that the node stores at its
first boot, and that an older copy of its disk therefore has too. Every request but a write returns the tag, and the node verifies it only if
its history lacks the position. Without a valid tag the replica refuses that request, logs the host once per connection,
and keeps serving everyone else. A host that lies therefore stops only its own disk. A peer that lies only fails to confirm the boot.

## Tests

`storetest` runs the real client, replica and engine on a virtual clock. Its simulation draws a mix of faults
per seed and checks each read against a reference model: delay, loss, duplication, reordering, one-way
partitions, power loss, wipes, missing mounts, rollbacks, full disks, corruption, moves, abandonments, handoffs, agent restarts,
device resets, and cold starts with the old owner still running.

```sh
go test ./internal/store/...
go test ./internal/store/storetest -run MatchesModel -first-seed 1000 -seed-count 10000
go test -tags testhooks ./internal/store/storetest -run 'Mutation|WithoutItsRule'    # each removed rule must cause a failure
go test ./internal/store/wire -fuzz FuzzDecode
go test ./internal/store/client ./internal/store/storetest -run '^$' -bench .
```
