# A proxy in front of a dead host blocks its confirmation

**Found by** a model tester (part `check-images`). A listener at a dead host's advertised address accepted connections and answered nothing, as a TCP proxy does while it connects. `host confirm-down` was refused for a frozen agent, and advised to power the host off. Release 0.4.0 confirms it.

**Cause.** The leader cannot tell that listener from the kernel of a host whose agent is frozen.

**Not fixed.** The refusal prevents a second boot, so it stays. Its message and the runbook now name the way on: once the proxy was stopped, the confirmation passed.

An answer over UDP cannot replace that refusal: a firewall may drop it, and a frozen agent would then be confirmed down.

No rule can have both. A frozen agent's kernel accepts the connection, acknowledges the TLS hello and sends nothing else, and so does the proxy. The agent also answers no UDP query and sends no request to a store node.
The leader so has the same inputs for a host whose guests run and for a dead one. Dropping the refusal was tried: the proxy's test then passed, and `TestFrozenHostIsNotConfirmedDown` failed.

**Test.** `TestHostWithoutItsAgentIsNotConfirmedDown` has the refusal, and the confirmation after the proxy's end. `TestDeadHostBehindAProxyIsConfirmedDown` is expected to fail, as `proxy-blocks-host-confirmation`.
