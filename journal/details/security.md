# Security: detailed rules

The edge cases and constants behind `docs/security.md`, as of commit 1f105c2. The code is the authority.

## Audit log

A controller logs the message `audit` at the end of each call that a viewer could not make, also if the call is refused. That includes the grant of an export, a backup and a console. `journalctl --unit drainless-controller --grep msg=audit` lists these entries.

| Field | Contents |
|---|---|
| `caller`, `role`, `serial_number`, `address` | The certificate, and the source of the connection. |
| `method`, `outcome` | The call of the API, and its gRPC code. After `Unavailable` or `Canceled` it may still have taken effect. |
| `request` | Its first 4 KiB, without console input, tokens or a kernel command line. |

A call that a command repeats, such as reading a console or renewing a grant, is logged once a minute. Collect the logs of all controllers. A call in progress at a crash has no line, and a controller whose log does not drain drops lines and then logs their number.

## VMM confinement

The agent starts each QEMU, wrapper script or stand-in as process 1 of its own user, pid, mount, network and IPC namespaces, with no capability and with a seccomp filter. It cannot read a key, change the agent's files, or see, signal or connect to the agent's or another VM's process.

| A VMM can | What |
|---|---|
| Read | `/usr`, `/bin`, `/sbin`, `/lib`, `/lib64`, `/opt`, a few system files in `/etc`, `/sys` and `/dev`, its own directory below `--runtime-directory`, and each `--vmm-path`. The agent's credentials and the rest of its runtime directory stay hidden even there. |
| Read, if it is QEMU | The world-readable entries beside `--qemu-binary`, and the libraries and firmware beside a `bin` directory. That excludes names with a leading dot, and a sticky directory such as `/tmp`. |
| Use | The descriptors that the agent passes, the sockets and FIFOs of its own VM, and for QEMU `/dev/kvm`. |
| Write | 32 MiB of private tmpfs, which includes its working directory, `/proc/PID/cwd` from outside. A stand-in also writes to `--history-directory`. |

Keep no other secret of the agent's user below a readable path. A wrapper that needs a file elsewhere needs `--vmm-path`.

This needs unprivileged user namespaces and a `/proc` that no mount covers. Most containers lack both, and Ubuntu 24.04 needs an AppArmor profile with `userns` for `drainless-host`. Without them every start fails and says so. `--unconfined-vmms`, or `DRAINLESS_HOST_UNCONFINED_VMMS=true` for a local cluster too, gives VMMs the agent's access; use it only for trusted guests.

A guest that has escaped into its VMM can still:

- Destroy its own VM and disks, make its migrations fail, or keep running while the agent takes it for paused. `vm stop --force` ends it with all its processes.
- Send any frame on its NICs' networks, also from another address.
- Use CPU time, memory and processes without a limit of its own. QEMU has real-time priority only while the agent grants it for a pause.
- Fill the runtime directory through a writable descriptor, such as that of the trace file that a migrated QEMU has. The host then refuses new VMs.
- Attack the kernel, KVM, the agent through vhost-user and QMP, and the next host's VMM through its migration stream. Outside its namespaces it has the agent's user, so run the agent without root.

## Limits on input

Input above a limit is refused with an error that names it, and does not use memory in proportion to its size.

| Input | Limit |
|---|---|
| A settings or scenario file | 1 MiB; 16 levels and 1,000,000 values after alias expansion |
| A host list | 16 MiB |
| A page of a backup | 64 MiB |
| An API request | 4 MiB |
| An API response, or a node's message | 64 MiB |
| A name | 63 letters, digits, `.`, `_` or `-` |
| A disk | 64 TiB |
| A VM | 16 disks, 1,024 vCPUs, a definition of 16 KiB |
| An anti-affinity group | 256 VMs |
| Attempts of `vm migrate` | 100 |
| The store state of a stopped disk | 16 KiB |
| A page of a list | 5,000 entries |
| A node's address, failure domain and labels | 8 KiB |
| The headers of a metrics request | 8 KiB |

Rates are limited by waiting and not by refusal: `--repair-rate`, `--scrub-rate`, `--bandwidth`, and a store node's queue for each connection. API calls have no rate limit. A host or store node keeps at most 2,048 unfinished TLS handshakes, and closes the oldest; a controller computes 128 at a time, and keeps 2,048 unfinished ones and 2,048 clients that have sent no TLS record. It closes no handshake younger than 500 ms, so over 4,096 stalled ones a second delay new clients. The metrics endpoint serves 32 connections at once. An agent keeps 512 connections from hosts that have shown no grant on them, and closes the oldest of the host with the most. On those it reads four frames above 64 KiB at a time, and one per host.

## Approval and revocation

A host's first Hello fixes its pool, its failure domain and its greatest capacity. A later one that changes either of the first two, adds CPUs, or adds more than 1/32 to the memory cordons the host until `host approve HOST`. So does a first Hello with more than 4 TiB or 1,024 CPUs. `host show` compares the two declarations.

`drainless pki revoke ROLE NAME` revokes every certificate that a host, store node, operator or viewer has had until now, and `host remove` does the same for its host. The role must match, and so must the case of a host's or store node's name. With `--serial` it revokes only that serial number, whatever the certificate's name, CA and role, except a controller's. The cluster has no list of issued certificates, so it cannot report a name or number that matches none. A revoked name needs a certificate that was issued later, by the leader's clock.

| Question | Answer |
|---|---|
| Who enforces it? | The leader at once, and each controller, host and store node within about 2 s or when it next reaches a controller. They close the peer's open connections, so its grants are useless, and the disks of a revoked host's guests stall. A node of e5a5bb6 enforces nothing. |
| What keeps it? | The controllers' records, and the signed file `revocations` in each node's data or runtime directory. A rebooted host gets it from a controller. |
| And after a restore? | The nodes give the controllers the revocations that the backup lacks, also before `cluster reconcile`. A controller that has lost its data directory accepts those certificates until the first node has connected. |
| Can it be undone? | No. Issue a new certificate. If your own CA backdates it, wait for that long first. |

## What a host can misreport

A host becomes the owner of a VM only under a grant that a controller issued to that boot of that host. If the records do not name the grant, as after a restore of etcd, the host must show it, signed, for every disk of the VM. A host that never had a grant for a VM therefore cannot take it over, have the owner's copy stopped or change its disks' stored positions.

| A compromised host that | Can still |
|---|---|
| Connects | Get its share of the VMs of its approved pool, and so their grants. Its first Hello can name any pool and failure domain. It can also appear safe to reboot while it has a copy that the records do not name. |
| Knows a VM's random 64-bit id | Report a copy, which delays a start of the VM, and an import or export of its disks, by 3 s once for each connection of the host. |
| Has a grant above the owner's from a failed start, or from an attempt whose source did not report that it kept the VM | Report that it runs the VM. It becomes the owner, and the real copy is stopped. That ends once the VM has moved, restarted or been stopped. |
| Is the owner, a side of an attempt or the target of a start | Report a false state, outcome, metrics or store positions for that VM, and make a start wait for hosts that it names. Raise the VM's grant counter to 2<sup>31</sup> − 1, above which the controller takes no number from a host or a replica. |

## What is not protected

- **Nodes are mostly trusted not to lie.** A compromised store node can corrupt its segments. It cannot make another node believe in a rollback, since it must prove each position.
- A compromised host can destroy the disks for which it has a grant, misreport some things to the controller, and send another host a false definition or memory of a VM that it hands off, since only grants are signed. It cannot read or write other disks. Nor can it make a store node believe in a rollback, since it must prove each position, except in that node's first hour after an upgrade from `store_metadata` 1.
- A VMM that release 58714f6 started is not confined until its VM migrates or restarts.
- The grant key cannot be rotated, so a controller cannot be revoked.
- Data is not encrypted at rest.
