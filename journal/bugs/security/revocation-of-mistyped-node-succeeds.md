# `pki revoke` of a mistyped node succeeded

**Found by** a tester (a model). With the wrong role or letter case, the command exited with 0 and the intended certificate stayed valid.

**Invariant.** A command that succeeds has had the effect that its operator named.

**Cause.** Any role and name was recorded. An earlier fix only described the scope in the output.

**Fix.** The leader refuses a host or store node that it does not have, and a node's name with another role, and names the similar node. `--force` is for a certificate that never joined. Matching nodes in any case was rejected, since two can differ only in that.

**Operators, viewers and serial numbers.** Certificates are issued offline, so a leaked one that has never connected looks exactly like a misspelled one, and its revocation must work.
The leader therefore stores the revocation either way, and answers `is_unmatched` unless its process has accepted such a certificate, or a host's record or a token of a future certificate has it. The command then exits with 1, unless it has `--force`.

**Tried first.** Refusing only a name or number that resembled a known one, by one typing error or a truncation. Any other mistake still exited with 0, and the refusal left an unused certificate with a similar name valid.

**Cost.** A script that revokes an unused certificate, or one that has not connected since a restart or failover of the leader, needs `--force`. So do five of the testers' scripts, two of which revoke certificates that were never issued. Copies with that flag pass.
The API call still succeeds. A token for each user's certificate would outlast a failover, but every cluster's nodes would then store and exchange a list, and short-lived certificates would grow it without bound.

**Test.** `TestRevokedOperatorIsRefusedOnOpenConnectionsAndAfterARestore`, `TestRandomRevocationsMatchASet` and `TestOnlyAConnectionProvesThatACertificateExists`.
