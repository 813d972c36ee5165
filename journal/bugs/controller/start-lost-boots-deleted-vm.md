# After a restore, `vm start-lost` booted a deleted VM

**Found by** a model tester (part `operator`). The guest overwrote an image that had been imported into its former disk.

**Cause.** The command also started VMs in state `unknown`, which since 0.4.0 includes those that may have been stopped or deleted.

**Fix.** It lists them, skips them and exits with 1. `--unknown` starts them. The replicas cannot tell a deleted VM from a lost one, so the controller cannot choose.

**Test.** `TestStartLostSkipsAVMThatWasDeletedSinceTheBackup`.
