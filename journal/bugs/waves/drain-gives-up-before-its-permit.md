# A drain gave up half a second before its host was safe

**Found by** the model tester of waves. It said that waiting would not help.

**Cause.** A host whose permit was merely not issued yet counted as needing an operator.

**Fix.** No blocker that allows a permit does.

**Test.** `TestDrainThatIsAboutToGetItsPermitNeedsNoOperator`.
