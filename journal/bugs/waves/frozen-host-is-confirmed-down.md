# `host confirm-down` accepts a host whose agent is silent (fixed unless it is isolated)

**Found by** the list of admitted faults (a model). An agent is frozen or dead, or reaches neither a controller nor a store node, while its guests run. The operator's false confirmation is accepted, and `vm start` boots a second copy. The old one completes no more writes, and is stopped once its agent works.

**Cause.** The leader considered only what the agent sends. [The check of the store nodes](k9-confirm-down-of-running-host.md) refuses the hosts that still send requests.

**Fix for a frozen agent.** Its kernel still accepts connections. The leader connects to the host's handoff address, and refuses the confirmation if its TLS handshake gets no answer for 2 s.

**Cost.** A confirmation takes 1.5 s longer if the host has no power. A firewall between the controllers and that port leaves the earlier behavior. Tests and the audit, which froze an agent in place of a power loss, now kill it; on a local cluster they freeze its supervisor for that.

**Fix for an agent that cannot connect out.** The leader also dials it as another host would, and refuses if that succeeds.

**Fix for a dead agent.** Its kernel resets the connection, but so do a firewall, a rebooted machine and the next owner of the address, so a reset proves nothing. The launcher is the parent of every VMM, and of the socket holder of every libvirt domain. It now outlives the agent for as long as it has a child, and answers a query for the host's name on the UDP port with the handoff port's number. An answer refuses the confirmation. Without one, nothing changes.

| Rejected | Why |
|---|---|
| Refuse at every reset, with a flag to override | It refuses every host whose processes have died while its address still answers. |
| The VMMs inherit a listening socket | A VMM that escapes could connect with it, past its sandbox. |
| The launcher keeps the TCP handoff port | The next agent, also one of 0.4.0, must bind it at once. |

**Cost.** One idle process for each ended agent whose guests still run. The check needs a firewall that passes that UDP port, and misses guests that 0.4.0 has started or whose launcher was killed. The audit now kills the launcher for its false confirmation.

**Still open,** as `silent-host-is-confirmed-down`: *an isolated host.* The leader's inputs are the same as after a power loss, so any rule decides both alike. To refuse both would keep a dead host's VMs down for good. The alternative is that the host stops its guests when it is isolated, so that every partition stops VMs, which the guarantees exclude.

**Tests.** `TestFrozenHostIsNotConfirmedDown`, `TestHostWithoutItsAgentIsNotConfirmedDown` and `TestHostThatCannotConnectOutIsNotConfirmedDown`, whose part `isolated` is expected to fail.
