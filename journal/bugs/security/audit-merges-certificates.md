# The audit log took another certificate's call for a repetition

**Found by** a model tester of the guards. A whole backup had no line.

**Cause.** The key of a repetition had only the caller's name.

**Fix.** It has the certificate, the address and the subject. The first page of a backup and the start of an import always get a line.

**Cost.** None.

**Test.** `TestAuditLogTellsCertificatesApartAndNamesRefusedNodes`.
