# After a power cut and a confirmation, the disks of lost VMs saturated the leader

**Found by** a tester (a model) of large fleets. With 30,000 lost VMs, the leader admitted no more nodes.

**Cause.** Each disk without a survey polled every 500 ms. Once a pass took longer than that, every input ran a whole pass, and the gateways deferred the Hellos for which the disks waited. Nothing bounded their surveys, or those of `vm start-lost --all`.

**Fix.** `timers.PollQueue` runs 128 polls per 20 ms. VMs and disks have one queue each. Early surveys and those of commands wait for a limit of open segments, as those of waves did.

With only that, the nodes connected in 9 s, but only 9,069 of 30,000 VMs ran after 100 s on a busy machine. A survey therefore no longer verifies the signature of a configuration that equals the record. That was a wrong guess at the bottleneck: the nodes connected in 4 s, and 9,974 VMs ran.

**Still open.** The starts proceed steadily, at 100 to 280 per second on a busy machine. In one run on an idle one, all 30,000 VMs ran after 100 s, which is just the tester's limit. Without a restore the tester had 26 s on an idle machine. In one profile of 3 s with 6,000 VMs, two thirds of the core's time went to signing the configurations of starts. Whether starts are repeated, or the surveys' round trips limit the rate, is not known.

**Cost.** A poll comes later: after 10 s with 60,000 waiting disks, and after 3 minutes with 1.2 million. A command does not wait for a disk's poll.

The tester's script needs `--unknown` for its `vm start-lost --all`, since the VMs are now `unknown` after a confirmation.

**Tests.** `TestPollsOfLostVMsDoNotGrowWithTheirNumber`, `TestOpenSurveysDoNotGrowWithTheFleet`, `TestSurveysVerifyNoSignatureOfARecordedConfiguration` and `TestPollsShareAQuotaFairly`.
