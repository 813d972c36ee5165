# A launcher still answered after a test's power-off

**Found by** a model that ran the short QEMU tests on three busy CPUs. `TestUEFIVariablesOfAWriterSurviveFaultsInHandoffs` failed once: `host confirm-down` said that the host's guests still ran.

**Cause,** inferred from the code and that run's log. `PowerOff` killed the agent and the guests, but not the launchers. Each answers until it has been scheduled after its last child's end, and the confirmation came at once.

**Fix.** `PowerOff` waits until no process has the host's UDP port, for up to 5 s. The product and the test are unchanged.

**Test.** `TestPowerOffWaitsUntilNoLauncherAnswers`. The failed test then passed three times on each of three QEMU versions.
