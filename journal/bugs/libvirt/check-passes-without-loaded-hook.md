# `libvirt check` passed although libvirtd had not loaded the hook

A model tester found it, in the part `libvirt`. A drain onto that host then hung without a reason.

**Cause.** libvirtd looks for hooks only at its start or reload, and the check tested only the file.

**Fix.** The check starts a transient probe domain, which the hook refuses with a known text. The agent does that once for each libvirtd, before it accepts a drain's attempt or passes a health check. An incoming instance that no hook claims fails after 30 s.

**Cost.** libvirtd logs one failed start for each probe, and the operator's hooks see it.

**Test.** `TestAMoveFollowsTheDomainsCurrentState`.

**Not chosen.** Comparing the file's time with libvirtd's start misses a moved directory, and fails a host after each upgrade of the package, or after a reload of libvirtd.
