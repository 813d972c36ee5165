# Replacing the root in `ca.crt` by the issuing CA undid a revocation

**Found by** a model tester of the fixes to revocations. With a root, a policy CA and an issuing CA, a serial number that was revoked under the root was accepted once `ca.crt` had only the issuing CA. Release 0.4.0 refused it.

**Cause.** The serial number was revoked under the root's key id, and the shorter chain names only its anchor and that one's issuer.

**Fix.** It is also revoked under the intermediates of the leader's own certificate.

**Cost.** One more token for each intermediate. The case remains for a certificate whose CA shares no intermediate with the leader's.

**Test.** `TestRevokedSerialNumberSurvivesEveryChoiceOfAnchor`.
