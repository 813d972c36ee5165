# The reboot of a controller or store node did not count

**Found by** the model tester of waves. The daemon stopped before the hook's exit was recorded, as with `ssh NODE systemctl reboot`. The wave then waited for an operator.

**Cause.** Only a host reported how long it had run. Without that, a boot counted only if the old one had been connected at the hook's end.

**Fix.** Store nodes and controllers report the age of their process. A gateway adds the time for which it has kept a Hello.

**Cost.** None. A node of 0.4.0 reports no age, and is treated as before.

**Test.** `TestAgeOfANodesProcessDatesItsReboot`.
