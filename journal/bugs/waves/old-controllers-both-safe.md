# The machines of two controllers of 58714f6 were both safe to reboot

**Found by** a tester (a model) of the controller, who upgraded the hosts, the store nodes and only one controller.

**Cause.** That release reports no machine, and only its hosts and store nodes made a machine unknown.

**Fix.** Its controllers do too. While one is alive, one machine is released at a time, and none if the quorum needs that controller.

**Test.** `TestControllersOfTheFirstReleaseMayRunOnAnyMachine`.
