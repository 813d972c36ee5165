# The plan's estimate

**Problem.** `wave plan` divided each VM's configured memory by a rate per migration, 1 GiB/s without history. One migration can now fill
a host, so four at once are not four times as fast. Zero pages cost nothing. And the controller knew no dirty rate, so it could not name a VM that
would be throttled.

| Source of the dirty rate | Why not, or why |
|---|---|
| The VM's last migration | Most VMs have none, and the load has changed since. |
| The VMM's dirty tracking | One implementation per VMM, and it write-protects a running guest for a dry run. |
| Periodic reports | 600,000 VMs would pay all the time for a rare command. |
| **Checksums of sampled pages, on request** | The agent already maps every guest's memory for its disks. It sees the device's writes too, and serves both VMMs. |

Only the last was built. A survey reads 2,048 to 16,384 pages after 15, 60, 250 and 1,000 ms. `mincore` keeps it from allocating untouched pages.
A hot set saturates within a second, so the short delays decide throttling, and the longest gives the resent bytes. A plan takes a second longer.

Without history the rate is 256 MiB/s per CPU, from the 8 GiB/s of one large guest on 32 CPUs. The 250 ms per attempt is a guess between the stand-in and QEMU.

## Against a real drain

The VMs of `full-host.yaml` on a local cluster with 32 nearly idle CPUs, one run each. **The target of 30% is missed.**

| | Predicted | Measured |
|---|---|---|
| No history, into cold memory | 6.0 s | 12.3 s |
| After 30 migrations, of which the first 15 were cold | 15 s | 8.4 s |

The benchmark's three runs on warmed memory took 6.9 to 9.4 s. The first use of memory on this machine costs more than the copy, which
the plan cannot see, and it then lowers the measured rate. The second row's history also has three sources that shared one destination and the same CPUs.

The plan took 1.2 s. With `--bandwidth 100MiB` it named exactly the two VMs that dirty 100 MiB/s, at 88 and 128 MiB/s. Without it, it named none.
