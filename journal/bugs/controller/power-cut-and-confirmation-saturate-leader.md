# After a power cut and a confirmation, the disks of lost VMs saturated the leader

**Found by** a tester (a model) of large fleets. With 30,000 lost VMs, the leader admitted no more nodes.

**Cause.** Each disk without a survey polled every 500 ms. Once a pass took longer than that, every input ran a whole pass, and the gateways deferred the Hellos for which the disks waited. Nothing bounded their surveys, or those of `vm start-lost --all`.

**Fix.** `timers.PollQueue` runs 128 polls per 20 ms. VMs and disks have one queue each. Early surveys and those of commands wait for a limit of open segments, as those of waves did.

With only that, the nodes connected in 9 s, but only 9,069 of 30,000 VMs ran after 100 s on a busy machine. So a survey no longer verifies the signature of a configuration that equals the record.

**Cost.** A poll comes later: after 10 s with 60,000 waiting disks, and after 3 minutes with 1.2 million. A command does not wait for a disk's poll.

The tester's script needs `--unknown` for its `vm start-lost --all`, since the VMs are now `unknown` after a confirmation.

**Tests.** `TestPollsOfLostVMsDoNotGrowWithTheirNumber`, `TestOpenSurveysDoNotGrowWithTheFleet`, `TestSurveysVerifyNoSignatureOfARecordedConfiguration` and `TestPollsShareAQuotaFairly`.
