# After a restore of the controllers, the leader never heard of the hosts' saved images

**Found by** a tester of the clients (a model), in two runs of random commands on a domain beside backups and restores.

**Symptom.** A domain was saved after the backup. Once the records were restored and confirmed, another host's `virsh restore` said that its disks had been used. After a `snapshot create`, the host that had saved it was refused too, so the guest's memory was lost.

**Cause.** A host reports its stored images in messages that follow its Hello. It reconnects while the records are still closed, when the gateway relays nothing. The gateway later replays the Hello from its mirror of the host, which did not keep those reports. A restore on the saving host hid this, because its request carries the image.

**Fix.** The mirror keeps those reports, and sends them after each replayed Hello. That also covers a deferred Hello, and a failover before the leader has merged them. No protocol has changed.

**A wrong guess.** Both runs had restored a backup from the middle of a start or migration, which had no part in it.

**Cost.** A gateway keeps up to 256 reports per libvirt host, and a new leader gets them again. That was not measured on a fleet.

**Test.** `TestStoredImagesFollowEachReplayedHello` in `internal/controller/gateway`.
