# `wave acknowledge` left a renamed machine released

**Found by** a tester (a model) of the operator's tools. The command exited with 0, but `host uncordon` of the new name was refused, and drains of its quorum's other machines waited.

**Cause.** The new name [inherits the wait](new-host-name-ends-acknowledgement-wait.md), and an acknowledgement ended only that of the name that it was given.

**Fix.** It also ends the wait of each successor that no later wave has released.

**Test.** `TestAcknowledgementOfTheFormerNameEndsTheSuccessorsWait`.
