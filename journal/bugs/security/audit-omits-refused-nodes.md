# The audit log omitted the refused calls of nodes

**Found by** a model tester of the guards. 372 refusals had no line.

**Cause.** They were refused before the interceptors, as was a request over 4 MiB.

**Fix.** The role check logs its refusals, once a minute each. An oversized request is marked instead of decoded, and refused by an interceptor. A stats handler would have cost every message of 40,000 streams.

**Cost.** None.

**Test.** `TestAuditLogTellsCertificatesApartAndNamesRefusedNodes`.
