# A save crashes QEMU 11.1 while a paused domain's disk is disconnected

**Found by** the model that built the [socket holder](../../decisions/socket-holder.md).

**Cause.** [QEMU 11.1](../qemu/save-without-agent.md) reads a pointer that the disconnect has cleared, whatever the device's properties. A save of a paused domain calls neither a hook nor the lease server, and QEMU reconnects only after a second.

| Trigger | Fix |
|---|---|
| libvirtd was down when the agent returned, so the agent took the domain for running | The lease server leaves a file for each stop that no agent has answered. The disks stay connected. |
| The agent must end a paused domain's connections all the same, or finds them ended | It asks libvirt to attach a lease. libvirt calls the lease server within that job, so a save waits. The agent reconnects the disks in that call, and the lease is refused. |

**Cost.** libvirt answers no call about the domain in that second, and logs the refusal.

**It cannot be prevented** while the agent and the holder are both dead, until the next agent has adopted the domain, and for a save that has begun before that. No process is then left to keep a connection or to begin a job. These were considered and not built:

| Option | Obstacle |
|---|---|
| The lease server keeps that job open until an agent returns | libvirt holds the domain's lock during the call, so `virsh list` and `destroy` would hang too. It does not help a save that has begun. |
| The lease server is another holder | The same crash then takes three dead processes instead of two. |
| QEMU keeps the agent's end open itself, as a descriptor that came with a reply | Without a process to answer, QEMU's next message blocks its main loop for good. An inert connection has such messages in a save. |
| A migration blocker on every paused domain | No event could lift it for a save. `libvirt-guests` would then lose each paused guest at a reboot, without any fault. |
| systemd keeps the connections in its store of descriptors | It helps only a domain that was paused before. The stop of a running one would wait for a reply for good. |
| A migration blocker that only a disconnect sets | QEMU has the reverse: a back end can set one, and the disconnect removes it. |

**Refusal.** libvirt ignores a failed release of the lease, and calls no hook, so no process can refuse the save itself. A host therefore starts, restores and accepts no domain on QEMU 11.1 without `--allow-unsafe-vmms`, and fails its health check and `libvirt check`. The hook's path asks the domain's emulator for its version, since libvirtd answers nobody during its autostart. Running domains are adopted, and keep the risk until they leave.

**Its cost.** After the upgrade, a host with QEMU 11.1 needs another version or that flag. QEMU 11.2 has the fix, and Debian 13 has 10.0.

**Tests.** Three cases of `TestASaveKeepsTheGuestThroughFaults`. `TestAQEMUThatCanCrashInASaveIsRefusedByDefault`. `TestASaveOfAPausedDomainWithoutItsAgentAndHolder` has the flag, and is expected to fail as `save-in-paused-reconnect`.
