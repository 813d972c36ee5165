# A truncated VM record read as an older state

**Found by** a tester (a model) of the waves. A source resumed a VM that ran on its destination.

**Cause.** A file that ended early counted as an interrupted append, which only release 58714f6 can leave.

**Fix.** A log with a spare file beside it must reach its end marker, or it is damaged. A record that is missing although its copy exists is damaged too; it used to make a running guest an orphan.

**Test.** `TestTruncatedRecordIsNeverAnOlderOne`.
