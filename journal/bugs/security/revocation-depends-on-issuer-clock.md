# `pki revoke` revoked nothing if the issuer's clock was ahead

**Found by** a model tester of the guards. The host stayed connected after exit code 0.

**Cause.** The leader's time was compared with the issuer's.

**Fix.** The leader remembers each certificate that it has checked before its time of issue, and revokes those serial numbers too, and a host's recorded one.

**Cost.** A future certificate that this leader has never seen still needs `--serial`: nothing tells it from the replacement.

**Test.** `TestRevocationHoldsDespiteTheIssuersClockAndSparesTheNextCertificate`.
