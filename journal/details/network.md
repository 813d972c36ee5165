# Networks: detailed rules

The edge cases and constants behind `docs/network.md`, as of commit 1f105c2. The code is the authority.

## Checks

A guest boots on a host, or moves to it, only if no check shows a fault in its networks there.

Each agent has a port `drainlessN` on each bridge. Through it, it exchanges probes with up to three other hosts every 10 s, and with the destination of each migration: small, MTU-sized and broadcast frames in both directions. They have the EtherType 0x88b6 and a random address of the agent's own that starts with `06:`. If some do not cross, both hosts probe third ones, which shows the faulty side. An uplink is any port of the bridge other than a tap or a dummy interface, and a network's MTU is the lower of the bridge's and the uplink's.

| State in `host show` | Meaning | Boot | Move to it |
|---|---|---|---|
| `verified` | All probes cross to another host. | yes | yes |
| `unverified` | There is no evidence: no bridge has an uplink, the switch has never passed probes, or the other agents send none. | yes | yes |
| `converging` | The spanning tree protocol does not let a port forward yet. | waits for up to 70 s | waits for up to 70 s |
| `suspect` | Probes between two hosts fail in part, or fail and used to cross, and no third host shows whose fault that is. | yes | no |
| `broken` | The bridge is missing or down. Its uplinks are down or have no carrier. It has no uplink, while it had one or another host has one. Or probes fail with a host that reaches others. | no | no |

| When | What is checked | If it fails |
|---|---|---|
| Cold start | The state, with new probes, and that the guest's port forwards | Another host is chosen, or the start fails. |
| Before pre-copy, and every 250 ms until the pause | The same on the destination, and that its MTU is at least the source's | The attempt is refused, and counts against the destination unless the state is `suspect`. A guest can leave a `broken` network. |
| For 5 s after the pause | That the guest's unicast frames do not keep reaching only the source | The attempt's `network_state` is `broken`, and the VM is `disconnected` until one arrives. A wave halts, and `host drain` fails. |
| Twice a second while the guest runs | The tap, and the state | A tap that has lost its bridge joins it again as soon as it exists, also after a restart of the agent. Meanwhile, and while the network is `broken`, the VM is `disconnected`. |
| A wave's health check | That the host has each network that it had before its patch, with no worse state, uplink or MTU | The host fails and stays cordoned. |

A drain's or wave's report counts the migrations that were `unverified`, and the dropped frames. In a wave, an attempt that drops frames counts against `--pause-budget`, since TCP resends them only after 200 ms.

An agent remembers until it restarts that probes have crossed. After you block them on purpose, restart the agents.

## Frames in a migration

TCP resends a frame that is lost in the pause only after 200 ms, so the source forwards them.

| When | What happens |
|---|---|
| Pre-copy | The source mirrors the frames for the guest, and keeps those that QEMU has not read. The destination discards what its tap receives. |
| Pause | The source sends the kept frames, and all later ones, in order on a TLS connection of their own. The destination queues them in the guest's tap, except those that the tap has already carried. The pause waits for none of this. |
| Resume | The destination broadcasts a RARP frame from each NIC before the guest's first step, repeats it for a second, and asks the guest to announce its other addresses. |
| Afterwards | The source forwards until it has heard the guest from elsewhere and has had no frame for it for 200 ms, or for at most 5 s. Only then is the migration complete and the source safe to reboot. |
| Rollback | The frames are still in the source's tap. The source announces the guest again. |

Until a second after the announcement, the source's bridge has the guest's address pinned to a port `dlpinN`, which leads to the guest's tap. A process `drainless-port-holder` owns that port, and ends with the agent or once that has been frozen for 2 s. A firewall on the bridge must pass frames to that port.

A tap holds 4,096 frames, and the source keeps at most 32 MiB per NIC. Each attempt's result has `forwarded_frame_count` and `dropped_frame_count`, and the source exports their totals. Frames whose delivery the destination does not confirm count as dropped.
