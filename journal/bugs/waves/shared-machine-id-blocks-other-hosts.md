# A hook held up other hosts with the same machine id

**Found by** a tester (a model) of the latest fixes. While one host was down in its hook, the others got no hook and could not be uncordoned.

**Cause.** The fix for a renamed machine took every host with that id for its successor.

**Fix.** Only the single occupant of the machine counts, as elsewhere.

**Test.** `TestHookDoesNotConcernSeveralConnectedHostsWithItsMachineID`.
