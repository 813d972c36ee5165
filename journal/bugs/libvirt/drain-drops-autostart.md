# A drain turned off a domain's autostart

A model tester found it, in the part `libvirt`. After one wave, no domain would have started with its host.

**Cause.** libvirt keeps the setting outside the XML, and does not migrate it.

**Fix.** The source sends it in a step, and the destination sets it after the arrival, also after a restart of its agent.

**Cost.** One step in the agents' stream, which only a destination that reports it gets. A destination of release 0.4.0 still drops the setting.

**Test.** `TestAMoveFollowsTheDomainsCurrentState`.
