# A completed import or restore exited with 1

**Found by** a model tester of earlier leads. The reply to its release was lost once.

**Cause.** The refusal of a renewal, which the release itself had caused, cancelled the release's context.

**Fix.** The release runs under the command's context.

**Cost.** None.

**Test.** `TestImportSucceedsIfARenewalOvertakesTheReplyToItsRelease`.
