# After a restore from before a wave, a host got a VM while its hook ran

**Found by** a tester (a model) of the operator's tools, as a lead. The tests below confirm it.

**Cause.** Only the controller's records held a wave's cordons and open hooks. The backup had neither, so the emptied host was in service, and the hook's reboot would end its new VMs. So was a host that the backup had as queued.

**Fix.** The agent stores a numbered mark before the wave reports it safe, and has it in every Hello of that boot. The host's record has the highest number that it accounts for. A higher one cordons the host with a pending reboot. The leader clears the mark when the host returns to service, and renews it after a crash during the hook.

**Cost.** One write and one round trip for each host of a wave, and new fields that earlier releases ignore.

**Not covered.** Agents of earlier releases, machines without an agent, and a host that reboots during its hook while no controller runs: the mark ends with the boot. `host drain` orders no reboot and stores no mark, so its cordon is that of the backup. `TestRestoreKeepsTheCordonOfAReleaseWithoutAMark` is expected to fail, as `restore-forgets-unmarked-release`.

Later finds: [restore-forgets-hook-without-mark](../controller/restore-forgets-hook-without-mark.md) and [restore-with-absent-agent-releases-second-machine](restore-with-absent-agent-releases-second-machine.md).

**Tests.** `TestHostWithAnOpenHookGetsNoVMAfterARestore` and the others in its file; `TestHostThatALaterWaveReleasedIsCordonedAfterARestore` with real processes.
