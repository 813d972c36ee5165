# A revoked serial number excluded a host of the next CA

**Found by** a model tester of user reports. Both CAs had started at 1000.

**Cause.** A serial number was matched under every issuer.

**Fix.** It is stored with the key id of each CA that is trusted at the revocation. A certificate matches by any key id in its chain, so moving the anchor up or down a chain revives none.

**Cost.** The feature `scoped-revocations`. Earlier revocations, and those under a CA without a key id, still apply to every CA.

**Test.** `TestRevokedSerialNumbersMatchASetUnderSeveralAuthorities`.
