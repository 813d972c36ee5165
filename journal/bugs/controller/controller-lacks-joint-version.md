# A controller that cannot name a joint version confirmed its source

**Found by** a tester (a model) of the store, reading the fix of [source-rolled-back-before-joint-version.md](../store/source-rolled-back-before-joint-version.md).

**Symptom.** That loss remained if the controller that admitted the source had release 1396873, or records from before the joint version.

**Cause.** Neither lists the segment as outdated, and the admission counted as a witness.

**Fix.** An admission by 1396873 no longer replaces a voter's answer. A controller that adopts a joint version from a store promotes no learner under it. It issues
another joint version, under which the learner copies the difference.

**Cost.** While 1396873 leads and one voter is down, a restart of an upgraded voter makes the segment wait. The documented order, controllers first, avoids that.

**Remaining.** The promotion may already have been chosen when the records are lost. [A later fix](../store/restored-controller-confirms-forgetful-source.md) closes that.

**Tests.** `TestWriteSurvivesASourceThatForgetsItsMove` and `TestRestoredControllerPromotesNoLearnerUnderALostVersion`.
