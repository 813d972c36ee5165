# `disk adopt` from a lagging replica missed a running VM

**Found by** a tester (a model) that followed earlier leads. The adopted disk could then be deleted or attached under that VM.

**Cause.** Any connected replica counted as the whole answer, and nothing asked again.

**Fix.** An adopted disk is marked as restored and has no recorded grant, so its first use needs a new survey.

**Test.** `TestAdoptedDiskIsCheckedAgainBeforeItsFirstUse`.
