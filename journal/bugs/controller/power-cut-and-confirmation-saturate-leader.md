# After a power cut and a confirmation, the disks of lost VMs saturated the leader

**Found by** a tester (a model) of large fleets. With 30,000 lost VMs, the leader admitted no more nodes.

**Cause.** Each disk without a survey polled every 500 ms. Once a pass took longer than that, every input ran a whole pass, and the gateways deferred the Hellos for which the disks waited. Nothing bounded their surveys, or those of `vm start-lost --all`.

**Fix.** `timers.PollQueue` runs 128 polls per 20 ms. VMs and disks have one queue each. Early surveys and those of commands wait for a limit of open segments, as those of waves did.

With only that, the nodes connected in 9 s, but only 9,069 of 30,000 VMs ran after 100 s on a busy machine. A survey therefore no longer verifies the signature of a configuration that equals the record. That was a wrong guess at the bottleneck: the nodes connected in 4 s, and 9,974 VMs ran.

The starts then proceeded at about 300 per second. The guess from one profile was the signatures, but they were a quarter of the core's time. The rest was surveys:

- **Each replica's token was decoded from JSON,** 36 per survey of a VM. It is now compared with the record's encoding, once per segment. That alone left the tester's script at 300 per second, on five CPUs that the simulator also filled.
- **A VM with two disks had five surveys.** A first survey only names the holders, which must have answered before the second begins, and the other disk needs that result before its last. The record already names the last owner, so the first survey counts if it finds no other holder, and the other disks wait for it.
- **Early surveys ran before their holders' Hellos,** and had to be repeated. They now wait while a gateway defers any.

On five CPUs of a shared machine the script now takes 58 s of its 100, and took 91 s while another fleet used the same CPUs. Before, it had started 22,506 of 30,000 VMs after 100 s. Each is one run.

**What stands in the way.** A start signs 14 tokens under the leader's lock, which is 0.7 ms, or 7 minutes for 600,000 VMs. That is 30% of the core's time now. Signing outside the lock was not tried.

**Cost.** A poll comes later: after 10 to 20 s with 60,000 waiting disks, and after 3 to 6 minutes with 1.2 million. A command does not wait for a disk's poll.

The tester's script needs `--unknown` for its `vm start-lost --all`, since the VMs are now `unknown` after a confirmation.

**Tests.** `TestPollsOfLostVMsDoNotGrowWithTheirNumber`, `TestOpenSurveysDoNotGrowWithTheFleet`, `TestSurveysVerifyNoSignatureOfARecordedConfiguration`, `TestEachDiskOfALostVMIsSurveyedOnce`, `TestSurveyIsRepeatedIfItsHolderAnswersLater` and `TestPollsShareAQuotaFairly`.
