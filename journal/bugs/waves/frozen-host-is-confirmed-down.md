# `host confirm-down` accepts a host whose agent is silent (fixed for a frozen one)

**Found by** the list of admitted faults (a model). An agent is frozen or dead, or reaches neither a controller nor a store node, while its guests run. The operator's false confirmation is accepted, and `vm start` boots a second copy. The old one completes no more writes, and is stopped once its agent works.

**Cause.** The leader considered only what the agent sends. [The check of the store nodes](k9-confirm-down-of-running-host.md) refuses the hosts that still send requests.

**Fix for a frozen agent.** Its kernel still accepts connections. The leader connects to the host's handoff address, and refuses the confirmation if its TLS handshake gets no answer for 2 s.

**Cost.** A confirmation takes 1.5 s longer if the host has no power. A firewall between the controllers and that port leaves the earlier behavior. Tests and the audit, which froze an agent in place of a power loss, now kill it; on a local cluster they freeze its supervisor for that.

**Still open,** as `silent-host-is-confirmed-down`:

- *An isolated host.* The leader's inputs are the same as after a power loss, so any rule decides both alike. To refuse both would keep a dead host's VMs down for good. The alternative is that the host stops its guests when it is isolated, so that every partition stops VMs, and a host without an agent cannot do even that.
- *A dead agent.* Its kernel resets the connection. So does a firewall, a machine that has rebooted without an agent, and the next owner of the address, and none of those has the guests. A refusal would leave the operator no way on in the first and the last case.

**Tests.** `TestFrozenHostIsNotConfirmedDown`. `TestHostWithoutItsAgentIsNotConfirmedDown` is expected to fail.
