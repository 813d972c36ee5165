# `pki revoke` revoked nothing if the issuer's clock was ahead

**Found by** a model tester of the guards. The host stayed connected after exit code 0.

**Cause.** The leader's time was compared with the issuer's.

**Fix.** A controller remembers each certificate that it has accepted before its time of issue. The leader revokes those serial numbers too, each under its own CA, and a host's recorded one.
That memory was at first the process's, so a revocation after a failover or a restore again revoked nothing. It also revoked the number under every trusted CA. The seeded test fails for each of the two.
Each such certificate now gets a signed token in the list of revocations, which every node keeps. A record was rejected, because a restore drops it. Release 0.4.0 reads the token as an empty revocation, and passes it on.

**Cost.** A controller makes tokens for at most 256 future certificates of a role at once, since all are future ones if its own clock is behind.
A future certificate that no controller has seen still needs `--serial`, and a replacement whose issuer's clock is behind the revocation is refused. No rule can do better: each has the same fields as a certificate that must get the opposite answer.

**Test.** `TestRevocationHoldsDespiteTheIssuersClockAndSparesTheNextCertificate`, `TestRandomRevocationsMatchASet` and `TestFutureCertificatesGetABoundedNumberOfTokens`.
