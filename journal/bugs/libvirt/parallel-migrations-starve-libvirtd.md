# Twenty parallel migrations deadlocked with the agent

A model tester found it, in the part `libvirt`. Of 24 `virsh migrate --p2p`, 5 to 7 failed after 30 s.

**Cause.** Each held one of the source's 20 workers while the destination's hook waited for the source's agent, which asked for the job's statistics and so needed a worker.

**Fix.** That call runs beside the copy. If it has not returned at the handoff, the proof that this QEMU is the sender is the release of its lease since the attempt began. Three calls to the *source's* libvirtd remain while the destination's hook waits: a connection and the domain's state, which libvirt's priority workers serve, and the domain's XML, which is abandoned after 1 s.

**Cost.** With all workers busy, a migration begins up to 1 s later.

**Test.** `TestMoreMigrationsThanLibvirtdHasWorkers`.
