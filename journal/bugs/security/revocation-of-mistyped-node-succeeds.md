# `pki revoke` of a mistyped node succeeded

**Found by** a tester (a model). With the wrong role or letter case, the command exited with 0 and the intended certificate stayed valid.

**Invariant.** A command that succeeds has had the effect that its operator named.

**Cause.** Any role and name was recorded. An earlier fix only described the scope in the output.

**Fix.** The leader refuses a host or store node that it does not have, and a node's name with another role, and names the similar node. `--force` is for a certificate that never joined. Matching nodes in any case was rejected, since two can differ only in that.

**Operators and viewers.** The leader refuses an unknown one that has the name of one that has called its process, in the other role or with one typing error. Numbered names do not count.
Refusing every unknown name or serial number was rejected: certificates are issued offline, so a leaked one that has never connected looks exactly like a misspelled one, and its revocation must work.

**Serial numbers.** The leader refuses a truncated copy of a long one that its process has accepted, and one with a typing error before the last 6 digits. A CA that draws or increments its numbers issues no such pair. A controller keeps up to 100,000 of them in memory, some 10 MB.

**Open** (`revocation-of-unissued-certificate-succeeds`). A dissimilar name or an unrelated number still exits with 0. The command says that no such certificate has connected, and the API answers `is_unmatched`.

**The attempt.** The commit "Fail pki revoke if no known certificate matches" stored the revocation either way, and exited with 1 unless the leader's process had accepted such a certificate. Its tests passed, but it failed commands that had revoked the right certificate: each unused one, which 0.4.0 documents, and each that had not connected since a restart or failover. Five of the testers' scripts stopped at that step. It was undone.

**Why no rule is exact.** Certificates are issued offline, also by other CAs. The cluster's state and the request are the same whether an unused certificate exists or not, so one of the two exit codes is wrong. Only a further argument, such as the certificate's file, would tell them apart, and existing calls have none.

**Test.** `TestRevokedOperatorIsRefusedOnOpenConnectionsAndAfterARestore`, `TestOnlyAnUnknownNameWithOneTypingErrorHasASimilarUser` and `TestOnlyAMiscopiedRandomSerialNumberHasASimilarOne`. `TestRevocationOfACertificateThatWasNeverIssuedFails` is expected to fail.
