# The controller: detailed rules

The edge cases and constants behind `docs/internals/controller.md`, as of commit 1f105c2. The code is the authority.

### External etcd

It must present a certificate of the controller role, accept only that role, and compact its own history. Its default request limits suffice. Issue the certificate with `drainless pki issue controller etcd-1`, leave out `grant.key`, and add these to etcd's flags:

```text
--cert-file node.crt --key-file node.key --trusted-ca-file ca.crt --client-cert-auth
--client-cert-allowed-hostname controller.drainless.internal --auto-compaction-retention 5m
```

List every member in `--etcd-endpoints`. A follower whose watch is silent for 0.7 s moves it to another member, so a member that is cut off does not block a takeover.

At its quota etcd raises the NOSPACE alarm and refuses every write. No controller leads then, so every command fails, with that cause, while guests keep running. If etcd has only this cluster's keys, the controllers drop its history, defragment each of `--etcd-endpoints` and clear the alarm. From then on they refuse new disks while it is 90% full, which needs etcd 3.6. If it has another program's keys, or the records themselves fill it, free space or raise `--quota-backend-bytes` on every member, and clear the alarm. A leader returns within seconds.

```sh
etcdctl endpoint status --write-out json   # shows the revision
etcdctl compact REVISION
etcdctl defrag --cluster
etcdctl alarm disarm
```

### How the controllers share the hosts

Each controller holds the streams of a share of the nodes, and does their TLS and heartbeats. One of them, the leader, makes every decision, so more controllers add connections and availability but no scheduling rate. `GetClusterStatus` in the API has the shares.

A node picks a controller at random from its `--controllers`. If one controller has an eighth more streams than the mean, and at least 32 more, the leader moves 100 idle hosts a second off it. A restarted controller gets a share that way. With at least four controllers and over 2,000 streams for each, the leader keeps only 2,000. No host moves during a backlog of Hellos, nor one that an open wave has patched. Each host's heartbeats have a random phase, so hosts that connect together do not send them together.

## One identity, one process

A certificate names one node, and only one process may use it. Each node reports its machine and its directory. The machine is `--machine-id`, or by default a hash of `/etc/machine-id` together with the permanent addresses of the network cards, which tell a machine from a clone of its disk. Nodes with one machine id are rebooted together.

| Process | Result |
|---|---|
| It starts in the directory of another node, or in a copy of a runtime directory | It exits. |
| A host or store node of that name is connected from another process | It is refused until that one has gone. A store node is then checked against its recorded data. |
| A host has a new runtime directory on the same machine, as after a reboot | It is admitted once it has found no agent or guest of the earlier boot in `/proc`. The VMs of that boot are then lost. |
| A host restarts in another PID namespace, without a reboot of its machine | It cannot see its earlier guests, so it is refused until `host confirm-down`. It exits if its runtime directory has copies. |
| A host is on another machine | It is refused until `host confirm-down`. Where there are no network cards to compare, as with `--machine-id`, another address counts as another machine. |
| A controller's address in `--etcd-cluster` leads to another process | It exits before it starts etcd, or waits if that address does not answer. |
| A controller of that name is linked to the leader, with an external etcd | It exits. |

A refused host or store node keeps trying. Its log and `/readyz` give the cause, as do `host show` and the cluster's status.

## VMs

The hosts are the authority on where a VM runs. The record follows the highest grant that a host reports as running. If the records do not show that this host got that grant, the leader first asks the host for it and verifies the signature for each disk. A copy that fails this check is logged and left alone, and its host is not safe to reboot.

| State | Meaning |
|---|---|
| `starting` | A cold start is in progress, or waits for a host that might run the VM. |
| `running` | Also during a migration. |
| `unreachable` | Its host has been disconnected for 3 s. The guest may still run, but has no disks if the agent is down. |
| `suspended`, `crashed` | The guest has suspended itself to RAM, or its kernel has reported a panic. It still migrates. |
| `stalled` | The requests of one of its disks have waited for seconds. The reason names the disk and the cause. |
| `paused` | Its migration is in doubt or unresolvable. |
| `stopping`, `stopped` | By request, or because the guest has powered itself off. |
| `lost` | Its host rebooted or was confirmed down, or its process exited. |
| `unknown` | Its recorded copy is gone, but the records are outdated, and a host that has not reported might run it. |

`vm show` and `migration show` give a reason for any wait or failure, and the remedy.

**Placement** takes the connected, uncordoned host with the lowest sum of its used shares of memory and CPUs. Memory is a hard limit; CPUs may be oversubscribed. Pools, groups and waves narrow and order the choice. A retry avoids the last three destinations that failed it, and a host that fails three attempts in a row is chosen last for 10 s.

**A cold start** commits a new grant, and then needs a binding answer from the VM's last host and from every host whose grant the replicas know. A host that has reported the end of its copy, as after a stop or a failed migration, has given its answer for that grant, and may be down. If a host turns out to run the VM, the record is corrected and nothing starts. A start that fails is tried eight times, on another host unless one was named.

**`host confirm-down`** is the only substitute for a disconnected host's answer; no timeout is. It lasts until that host reconnects. If the host was running after all, it keeps a VM that nothing has replaced, and is told to stop one that was stopped or deleted, whose disk was granted for an import or export, or whose start was sent to another host, even if that import, export or start failed.

**`vm stop`** asks the guest to shut down. If it has not after `--timeout` (1 min), the command fails and the VM is `running` again. Only `--force` kills a guest, except that an agent of 58714f6 does so after 10 s. A stop that has not reached the guest by then, because its host is disconnected, fails the command too but stays requested.

**`host remove`** takes a host that is confirmed down out of the inventory. It revokes the host's certificate. With a new one the host joins again, with the cordon that it had.

### Lost VMs

```sh
drainless vm start-lost --host host-3     # or --wave ID, or --all
drainless vm update database --auto-restart
```

A VM with `--auto-restart` gets an ordinary cold start whenever it is lost. A disconnected host therefore restarts nothing until it has rebooted or is confirmed down. The time between a VM's restarts doubles from 2 s to 5 min, and starts over after 15 min without one or with a new leader.

## Witnessed records

Closed records give no node a position, so the current ones admit every node when they are put back. A cluster has witnesses once it has two store nodes of this release and the feature `controller-records-4`. The runbook has the operator's steps, and the guarantees the limits.

## After a restore

A confirmation starts a new generation, whose records may lack any later write. Its first leader marks them:

| Record | Effect |
|---|---|
| Wave or drain | Is aborted. A drain's hosts stay cordoned, and so does each host whose permit the records have. |
| VM | Loses its pending start, move, stop and deletion, and the bound below which its copies are stopped. It does not start by itself until its host has reported it running. Until then, or until every host has reported or is confirmed down, a stop waits, and `vm delete` needs `--force` and then waits too. |
| Host or store node | Is no longer confirmed down or abandoned. |
| Disk | Needs a survey. |

**Surveys.** Before a generation's first start, migration, stop, deletion, attachment, import or export that concerns a disk, the leader asks the disk's replicas which grants they know. That takes one round trip. The result is stored, so a failover needs none, and neither does a new disk. Until every controller is upgraded from e5a5bb6, each term surveys again. Drains and waves survey about 2,048 segments at a time. `grants.Facts.Decide` is the only rule, and signing a grant or deleting a disk takes its `Permit`.

| The replicas show | The leader |
|---|---|
| A grant of a host | Issues no grant and deletes nothing until that host has connected or is confirmed down. |
| A fence above the grant of the running copy | Stops that copy, and never migrates it. |
| An import's or export's grant without a fence, above the grant of the running copy | Leaves the copy running, and continues above that number. Only a minority may have had the grant when the copy booted. |
| That an import completed, or was interrupted | Corrects the disk's record. |
| That the disk was deleted | If a quorum of a segment says so, shows that in `disk list`, refuses to use or recover it, and leaves it out of removals and maintenance. Otherwise the disk stays usable, and the deleted replicas are rebuilt on other nodes. |
| No quorum | Refuses an import, an export and an attachment. A start waits for a quorum of every segment, and `vm migrate` waits 30 s for one. `disk recover` uses every connected replica. So do a stop and a deletion, once each absent store node is dead, removed or confirmed down. |

**`host confirm-down`** covers the recorded boot. The leader withdraws it if the host has a grant that the records lack, unless it was given in this term for the boot of that grant; the VM's reason then asks for another. If a refused process of that host runs guests, the command only admits it. If that process runs none, the store nodes and the launcher are still asked. A disconnected host is safe to reboot only if it was confirmed down in the current term.

**Later recoveries.** Only its new members know of a `disk recover` that the records lack. The operator confirms that they are up. As a second guard, a start, migration, attachment, import, export or recovery waits until each member of the disk has reported the data directory that it had, and until all store nodes but one have reported. An absent member is not replaced automatically meanwhile. `store confirm-down`, `confirm-empty` or `abandon` ends the wait, as its message says.

### Adoption

If a host runs a VM that has no record, as after a restore of etcd, the leader asks the host for its assignment and rebuilds the records of the VM and its disks. A name that is taken gets the object's id as a suffix. The spec is the host's word, so each disk needs a signed grant for that boot of that host, above any in the disk's record. A disk that was deleted, or that the record attaches to another VM, prevents the adoption. The VM then keeps running, its host is not safe to reboot, and `host show` and `wave plan` give the reason. An adopted VM has the `--auto-restart` that it had at its last start or migration.

### The archive

The latest 1,024 to 1,280 attempts have a record each, in etcd and in every controller's memory. The leader packs older ones into compressed archives of 256, which stay in etcd and are read when a call needs them. Memory holds only an index of each archive: its attempts' ids, and hashes of the values that a list can filter by, together 8 to 24 bytes per attempt. An attempt stays out of the archives while it is open, has no result from its source, or belongs to a `vm migrate` that may still retry.

Archived attempts are listed and shown like any other. A list reads only the archives that have a match, and does so without delaying the leader's decisions. The oldest archive is deleted once `--migration-history` attempts remain without it.

## Drains

An attempt gives up its slot while it is in doubt or unresolvable, or once the host that it waits for has been disconnected for 3 s. If it resumes it counts again, so more attempts than the cap can be open for a moment; no new one starts then.

A synchronized drain holds its prepared attempts until every open one is prepared, and then gives them one pause time, 600 ms plus 0.5 ms per attempt ahead. It waits for a VM's first three retries, and for at most 90 s after the last attempt became prepared. Each host gets it as a delay from the receipt of the command, and shortens that by the command's time in transit beyond 10 ms. It reads that time from its wall clock, so a host that is 10 ms to 5 s ahead of the leader pauses early.

## Failures

| Failure | Effect |
|---|---|
| A follower dies | Its nodes reconnect to the others. |
| The leader dies or freezes | A follower takes over after 1.5 s, from its cache. It learns the nodes' state from the surviving controllers within a heartbeat (1 s). In a large fleet that takes longer: hosts with something to report come first, then idle hosts, then store nodes. |
| A deposed leader's command arrives late | Each command has its leader's term. A host refuses it once it has had a command of a higher term for that VM, and a store node once it has had any, also across its restarts. A leader that meets such a node ends its term. |
| A broken link between controllers delivers its bytes late | The leader ignores a node's state that is older than the one it has. |
| The leader's decisions are blocked | `/healthz` and `/readyz` fail after 5 s, and it ends its term after 15 s. |
| Only etcd reaches the leader | It ends its term once no other controller, and at most half of the nodes, have reached it for 15 s. If it is elected again and nothing has changed, it stays. |
| All controllers die | Work resumes from etcd and from the nodes' reports, once every controller and witness is back. |
| One of three data directories is wiped | The controller has its peers replace its etcd member, and catches up before it votes. Both peers must be up. |
| One of three data directories is rolled back | The controller exits at its first contact with etcd's leader, and its next start treats the directory as wiped. While etcd has no leader, it does not vote unless every member answers. A copy from before an earlier wipe holds a member that no longer exists, so it is discarded at once. |
| A data directory is from another cluster than `--etcd-cluster` | The controller exits, and names the directory to move away. |
| etcd is restored from a backup | After a confirmation, owners, grant numbers and segment configurations are corrected from the nodes. A running VM that was created since is adopted. Any other disk created since is listed by `disk orphans`. |

For up to 4 s after a controller fails, or 7 s if it stays absent, calls that place something wait for the nodes to report. A new leader resumes migrations once half of the hosts, or 2,000, have reported.

A controller computes 128 TLS handshakes at a time, so during a reconnect storm a new connection, an operator's too, can wait for seconds. It needs one descriptor for each node connected to it. Size the limit for the share that it gets when another controller is down. A controller that has not heard the leader for 6 s drops its nodes, so that they try the others. A node whose connection times out waits about 0.25 s before the next, and four times as long each further time, up to 72 s, until a stream has lasted 30 s.

## Inside

The embedded member keeps two to four minutes of old revisions, its last 1,000 log entries in memory, and a write-ahead log of 4 MiB segments back to a snapshot that it takes every 1,000 entries. So its memory and files level off after about four minutes of steady load, apart from the archives. A member that falls further behind, about 10 s during a wave, gets a copy of the database. A member that starts with a database above 48 MiB keeps 5,000 entries instead.
