# Published figures: Linux guests

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

## Results

QEMU 7.2.22 with TCG, Linux 6.1 with 192 MiB, two hosts and three store nodes on tmpfs, all real processes on loopback.
The figures are for the default settings, except that an attempt which a test holds in its pause has a longer deadline.
The tests also give a longer one to each attempt that must not roll back, so that a busy machine cannot fail them.

### Correctness

One run of `make test-qemu` at commit `550bbf0`, on 4 CPUs of a 32-core AMD EPYC VM that other work kept busy.

| Test | Method | Result |
|---|---|---|
| `Fio` | 100 consecutive migrations. fio writes and verifies at 8 x 128, with a new pattern in each pass. Storage takes 200 ms, and 0.5 to 2 s more for 2% of requests. | Every first attempt completed. No I/O error, verification failure or virtio warning, and nothing in flight once fio stopped. Median requests carried: 1,024. Stale writes rejected: 9,985. Median pause: 25 ms; maximum: 69 ms. |
| `Fio`, afterwards | `host drain` of a host with that guest and a stand-in VM, then power loss of the host. | The host was emptied and both VMs kept running. |
| `PostgreSQL` | pgbench's transaction on ext4, with each commit printed to the console, through 20 migrations. Then power loss of the host under load, `confirm-down` and a cold start. | All acknowledged transactions were present after the migrations (274) and after the cold start (324). `pg_amcheck` and `e2fsck -n` were clean both times. This workload has a median of only 1 request pending at a pause. |
| `Faults` | Under fio, SIGKILL of the source agent, the destination agent or the destination QEMU in each of five phases. Also a frozen destination, a QEMU killed before Commit and one killed with `cont` unread, 10 stop/continue cycles, and a guest reset with a migration during the boot. | Never two running copies, by each QEMU's own monitor. fio verified its data and ended with nothing in flight. A QEMU killed before its guest ran cost a rollback. One killed afterwards lost its VM, and a cold start found the block written before the fault. |
| `Halted`, `WithoutADriver` | A guest in firmware, halted, booting, or with no disk driver. | Each migration completed, also after a rollback. |
| `Throttled` | A guest that rewrites 16 MiB in a loop, over a 64 MiB/s link. | Completed at a throttle of 95%. |

These tests ran on 7.2.22, 10.0.13 and 11.1.4, on the same kind of machine.

| Test | Method | Result |
|---|---|---|
| `EveryVersion` | Under fio, a guest moves from 7.2 to 10.0 and 11.1 and reboots, moves to 10.0 and reboots, then moves to 11.1 and 7.2. | fio verified its data. Linux saw the same CPU flags, firmware, machine type and disk features after each reboot. |
| `RandomRing` | A guest writes random requests and ring contents, kicks and resets, through 200 drains beside two stand-in VMs. | Every first attempt completed, and the neighbours' history was clean. No agent exceeded 129 MiB. |
| `FaultyDriver` | Shared chains of 2,048 descriptors in 32 x 1,024 entries, a discard flood, reset loops, malformed rings and an overwritten `used.idx`. | Every drain ended. No agent exceeded 80 MiB. |

### Downtime

`make bench-database` measures the guest gap and client timeouts beside plain QEMU; see real-guests.md.

Commit `47b4820` with QEMU 11.1 under TCG. Each run had its own virtual machine of 8 AMD EPYC cores, on which all nodes and the guest were real
processes. The runs of `echo` are from commit `e8ffd455`, on 8 idle cores of a shared machine. The others ran once. Times are in milliseconds.

| Case | System | Migrations | With a request over 200 ms | Longest request | Guest gap p99 | Lost datagrams | Longest commit |
|---|---|---|---|---|---|---|---|
| `echo` | drainless | 50, 75, 75 | 0, 0, 0 | 177, 175, 177 | 60, 57, 60 | 0, 0, 0 | |
| | plain | 30 | 30 | 240 | 54 | 215 | |
| `select-1` | drainless | 100 | 0 | 163 | | | 1,580 |
| | plain | 30 | 30 | 850 | | | 1,660 |
| | control | none | 0 | 9 | | | 1,520 |
| `select-only` | drainless | 100 | 0 | 181 | | | 1,570 |
| `tpcb-slow-tail` | drainless | 100 | 53 | 1,760 | | | 1,710 |
| `gap-256mib` at 0, 140 ms, 2 s | drainless | 40 each | 0 | 138, 128, 131 | 94, 82, 84 | | |
| `gap-4gib`, likewise | drainless | 6 each | 0 | 75, 115, 80 | 56, 80, 61 | | |

Every run was valid with no violation. No echo client had a reset or a retransmission timeout.

## Separate machines

Copy `bin/` to each machine; `bin/qemu-guest/packages` is not needed. Only a pgbench client needs an installed package.
Join the hosts and the clients by one bridge, and add `--bridge` to the usual command.
Guests have addresses from 198.18.1.1 on, so a machine with clients needs one in 198.18.0.0/24, with the prefix length 16.

```
ip link add guests type bridge
ip link add vxlan77 type vxlan id 77 dstport 4789
bridge fdb append 00:00:00:00:00:00 dev vxlan77 dst PEER_ADDRESS    # for each other machine
ip link set vxlan77 master guests up
ip link set guests up
ip address add 198.18.0.N/16 dev guests                              # on client machines
drainless bench scenarios/machines/real-guests.yaml --bridge guests --authority-directory ca \
    --machines a=controller,b=store,c=client,d=host,... --machine-index N
```

The guests' clients are dealt to the machines with the role `client`, or else run on machine 0. A database needs an MTU
of at least 1,500 on the bridge. A run does not survive the restart of a machine with clients.

That scenario ran once at commit `38588f9`, on 24 virtual machines of 8 cores whose traffic went through software tunnels. Twenty of them
had ten emulated guests each. It emptied all 60 hosts with no violation, but was **invalid**: 10 of its 250 attempts rolled back at the pause
deadline. A host's power-off ended its processes, not its machine.

| | Windows with a request over 200 ms | Guest gap p99 | Retransmission timeouts | Resets, lost datagrams |
|---|---|---|---|---|
| Wave | 213 of 250 | 382 ms | 237 | 0, 0 |
| Control, 60 s | 52 of 4,000 | 81 ms | 0 | 0, 0 |

## Tests and figures

`make test-libvirt` needs root. It unpacks Debian's libvirt and QEMU, and runs one libvirtd, lease server and unprivileged agent per host. The long form has 100 migrations and a wave under fio with 1,024 requests in flight, and 132 faults: each daemon, QEMU and the client killed or frozen, and each host and libvirt's connection cut off, in each of six phases. `LIBVIRT_TEST_FLAGS=-short` takes about two minutes. The model and the simulation have libvirt's order of events.

```text
make test-libvirt LIBVIRT_TEST_FLAGS='-run GuestGap -measured-migrations 100'
```

This measures `virsh migrate --live --p2p` from an outside client: the longest gap in the guest's 2 ms heartbeat, and the longest round trip of a TCP echo. The guest is emulated, with 2 vCPUs, 256 MiB and 1,024 requests in flight on two disks that take 500 ms. The downtime limit is 10 ms. The runs had 8 cores of a 32-core AMD EPYC VM whose other cores were busy, and agents without real-time priority.

| Disks | Migrations | Guest gap p50 | Guest gap p99 | Migrations with an echo past 200 ms |
|---|---|---|---|---|
| drainless, three runs | 100 each | 78, 61, 62 ms | 142, 93, 119 ms | 4, 0, 0 |
| virtio-blk on `null-co`, one run | 15 | 1,546 ms | 1,605 ms | 15 |

The worst run misses the targets of a gap under 100 ms and at most one slow echo. QEMU is stopped for 26 to 43 ms, of which the agents' exchange takes under 2 ms. The rest is the emulator translating the guest's code again on the destination.
