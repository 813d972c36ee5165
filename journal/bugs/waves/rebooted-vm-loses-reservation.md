# `vm reboot` during a wave lost the VM

**Found by** the model tester of waves. The wave gave the VM's reserved memory to the next host's VM, the start failed, and the wave exited with 0.

**Cause.** A stopping VM released its reservation, and an abandoned start was reported to no wave.

**Fix.** A rebooting VM has a reservation whenever it is not bound to a host that could start it. A reboot that ends without a start is a loss.

**Test.** `TestRebootingVMKeepsItsReservation`, `TestRebootThatEndsWithoutAStartIsALossOfItsWave`.
