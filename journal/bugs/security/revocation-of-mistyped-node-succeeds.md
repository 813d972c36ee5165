# `pki revoke` of a mistyped node succeeded

**Found by** a tester (a model). With the wrong role or letter case, the command exited with 0 and the intended certificate stayed valid.

**Invariant.** A command that succeeds has had the effect that its operator named.

**Cause.** Any role and name was recorded. An earlier fix only described the scope in the output.

**Fix.** The leader refuses a host or store node that it does not have, and a node's name with another role, and names the similar node. `--force` is for a certificate that never joined. Matching nodes in any case was rejected, since two can differ only in that.

**Operators and viewers.** The leader refuses an unknown one that has the name of one that has called its process, in the other role or with one typing error. Numbered names do not count.
Refusing every unknown name or serial number was rejected: certificates are issued offline, so a leaked one that has never connected looks exactly like a misspelled one, and its revocation must work.

**Serial numbers.** The leader refuses a truncated copy of a long one that its process has accepted, and one with a typing error before the last 6 digits. A CA that draws or increments its numbers issues no such pair. A controller keeps up to 100,000 of them in memory, some 10 MB.
Recording an unknown name or number and then failing was rejected too. It refuses nothing, but a script that revokes an unused certificate would stop, and after a failover so would one that revokes a used one. So a dissimilar name or an unrelated number still exits with 0.

**Test.** `TestRevokedOperatorIsRefusedOnOpenConnectionsAndAfterARestore`, `TestOnlyAnUnknownNameWithOneTypingErrorHasASimilarUser` and `TestOnlyAMiscopiedRandomSerialNumberHasASimilarOne`.
