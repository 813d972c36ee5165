# A reboot lost a save that no controller had heard of

**Found by** a model tester of libvirt: `virsh managedsave` without a controller, an orderly reboot, and `virsh start` was refused. `libvirt-guests` does that when a whole cluster shuts down.

**Cause.** The image's id and in-flight logs waited for the controller on tmpfs.

**Fix.** The agent writes them with the copy's grant to `/var/lib/drainless-libvirt`, and the hook `release` waits for that. It reports these files after each Hello and with each start. The controller takes such a report to prove nothing beyond its own grant, and [the fences decide](../../decisions/saved-image-fences.md).

A new field of the Hello would have counted against the size that a gateway of 0.4.0 accepts, so the report is a `DomainRequest` without an id.

**Cost.** Two fsyncs at each end of a domain, and one small file for each VM that has ended on a host. An agent that is down from the save until the reboot stores nothing.

**Test.** The case "a reboot before its report" of `TestSavedImageOutlastsEverythingButAWrite`, and `TestAStoredImageKeepsItsStatesThroughAFailedStart`.
