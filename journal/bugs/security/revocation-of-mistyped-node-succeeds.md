# `pki revoke` of a mistyped node succeeded

**Found by** a tester (a model). With the wrong role or letter case, the command exited with 0 and the intended certificate stayed valid.

**Invariant.** A command that succeeds has had the effect that its operator named.

**Cause.** Any role and name was recorded. An earlier fix only described the scope in the output.

**Fix.** The leader refuses a host or store node that it does not have, and a node's name with another role, and names the similar node. `--force` is for a certificate that never joined. Matching nodes in any case was rejected, since two can differ only in that.

**Operators and viewers.** The leader refuses an unknown one that has the name of one that has called its process, in the other role or with one typing error. Numbered names do not count.
Refusing every unknown name or serial number was rejected: certificates are issued offline, so a leaked one that has never connected looks exactly like a misspelled one, and its revocation must work.

**Test.** `TestRevokedOperatorIsRefusedOnOpenConnectionsAndAfterARestore` and `TestOnlyAnUnknownNameWithOneTypingErrorHasASimilarUser`.
