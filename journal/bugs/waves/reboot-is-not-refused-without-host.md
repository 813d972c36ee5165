# `vm reboot` stopped a VM that no host could start

**Found by** the model tester of waves. The VM's only host waited for an approval, or could no longer boot it. The VM was lost.

**Cause.** The reboot looked for a host only if its own had an ordinary cordon.

**Fix.** It always looks, and counts the VM's own memory as free. Only a disconnected host in service is assumed to take its VM again.

**Test.** `TestRebootIsRefusedUnlessAHostCouldStartTheVM`.
