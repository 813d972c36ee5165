# A superseded migration reported that the VM did not move

**Found by** a tester (a model) of the controller. A drain superseded the attempt of a waiting `vm migrate`, which printed "did not move" while the VM ran on its destination.

**Cause.** Every request without a `completed` attempt got that message. This was a regression from superseding.

**Fix.** The command still fails, since no quorum has the fence, but it gives the attempt's reason, which names the new host.

**Test.** `TestSupersededMigrationReportsThatTheVMHasMoved`.
