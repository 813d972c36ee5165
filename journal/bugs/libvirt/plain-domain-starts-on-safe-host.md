# libvirt started a domain without drainless disks on a host that was reported safe

A model tester found it, in the part `leads`. The reboot would have lost it.

**Cause.** The hook passed every domain without a lease.

**Fix.** A host is safe only after its agent has echoed a release mark. Before that echo, the agent creates a file and reports its domains. The hook refuses a domain without a VM while the file exists, at `prepare` and again at `started`, when the agent can count it. So the start fails, or the host is not safe. The hook still needs no running agent.

**Cost.** A refused start takes 2 s, which covers an uncordon. It applies once every controller has this release, to hosts with `libvirt-uri`.

**Test.** `TestAHostWithADomainIsNotSafeToReboot`.
