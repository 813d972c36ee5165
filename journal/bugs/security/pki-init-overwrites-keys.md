# `pki init` replaced the keys of an authority

**Found by** a tester (a model) of the operator's tools. In a directory whose `ca.crt` had been renamed, it wrote a new `ca.key` and `grant.key`.

**Cause.** Only the certificate counted as an existing authority.

**Fix.** Any of the four files does. `pki issue` and `pki request` had the same mistake, and now refuse to write into another authority's directory.

**Test.** `TestKeysOfAnAuthorityAreNeverReplaced`.
