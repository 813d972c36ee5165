# A reload through a symbolic link hung every disk

**Found by** a model tester of request histories. The reload succeeded, and no request completed afterwards.

**Cause.** The inherited connections were keyed by the old agent's path, so nothing served or closed them.

**Fix.** They are keyed by the copy's directory name. The agent also resolves the links in its runtime directory, because the search for an earlier boot's processes compares it with their working directories.

**Cost.** None.

**Test.** `TestReplacementThroughASymbolicLinkKeepsConnections`.
