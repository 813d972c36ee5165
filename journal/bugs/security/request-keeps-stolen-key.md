# `pki request` certified a stolen key again

**Found by** a tester (a model) of the guards, as a lead. With an external CA, the certificate that replaced a revoked one had the same key. A node shows its certificate to any client, so the thief could use the new one.

**Cause.** The command keeps `node.key`, so that a renewal does not break the running node, and nothing named a way to replace it.

**Fix.** `--new-key` replaces it. The refusal of a revoked certificate and the security page name that flag.

**Rejected.** A new key by default would break the documented renewal, in which only `node.crt` is copied. The command is offline, so it cannot know of a revocation.

**Test.** `TestRequestWithANewKeyDoesNotCertifyTheStolenOne`.
