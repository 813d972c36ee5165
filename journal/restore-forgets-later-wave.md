# After a restore from before a wave, a host gets a VM while its hook runs

**Found by** a tester (a model) of the operator's tools, as a lead. The test below confirms it with simulated hosts.

**Cause.** Only the controller's records hold a wave's cordons and open hooks. The backup has neither, so the emptied host is in service, and the hook's reboot would end its new VMs.

**Still open,** as `restore-forgets-later-wave`. No fix was tried. Before a restore, let the hooks end and their hosts reboot.

**Test.** `TestHostWithAnOpenHookGetsNoVMAfterARestore` is expected to fail.
