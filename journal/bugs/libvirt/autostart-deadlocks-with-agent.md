# libvirt's autostart deadlocked with the agent

A model tester found it, in the part `libvirt`. After a host's boot, libvirtd answered no client for 30 s, and the start failed.

**Cause.** libvirtd runs its autostart before it accepts clients. The hook waited for the agent, whose `Launch` asked libvirtd for its version.

**Fix.** A launch for which a hook waits uses the last verdict on the versions, which the agent gets in the background. The reconnects of a domain that is still launching ask libvirtd nothing either.

**Cost.** An autostart that precedes the first verdict does not check the versions.

**Test.** `TestAMoveFollowsTheDomainsCurrentState`.
