# The choice among one segment's survivors discarded those of another

**Found by** a tester of the store's fixes (a model), as a lead.

**Symptom.** If one segment needed `--from`, no list of names could both settle it and keep another segment's survivor on the excluded node. The plan named that loss, but the operator had no way around it.

**Fix.** `--from SEGMENT:NAME` applies to one segment, and the refusal advises that form. Plain names still apply to all others. The command that the plan prints repeats the operator's own choice, instead of the survivors of all segments.

**Rejected.** Applying plain names only where a choice is needed would have used a node that the operator has excluded, which 0.4.0 does not.

**Test.** `TestChoiceOfOneSegmentKeepsTheSurvivorsOfTheOthers` in `internal/controller/core/segments`.
