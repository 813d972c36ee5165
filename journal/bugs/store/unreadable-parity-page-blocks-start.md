# An unreadable parity page kept a node from starting

**Found by** a tester (a model) of the specifications. With one bad sector in the parity page of the last commit, every start ended with "input/output error".

**Cause.** Recovery found the commit intact without that page, and then read the whole batch again to rewrite it, with a read that tolerates no error.

**Fix.** The rewrite reads page by page, verifies the header, the records and the data once more, and computes the parity anew. Without the second verification, a page that fails in between would be overwritten with zeros. The search for a lost superblock had the same mistake, and now skips an unreadable file.

**Test.** `TestUnreadableParityPageOfLastCommitIsRewritten` and `TestPageThatBecomesUnreadableIsNotRewrittenAsZeros` in `internal/store/engine`.
