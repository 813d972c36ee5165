# One of two added controllers exited

**Found by** a tester (a model) of the controllers, in 8 of 16 runs of the runbook's steps.

**Cause.** The other new member was added after this one had read the list of members, so etcd refused that list.

**Fix.** The controller joins again after that error, as it did after a restart.

**Test.** `TestSingleControllerGrowsToThree`, which meets that race only in some runs.
