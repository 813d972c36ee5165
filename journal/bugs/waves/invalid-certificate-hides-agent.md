# An agent with an invalid certificate was confirmed down while it ran

**Found by** a model tester of the operator's tools. A host missed the rotation of the CA, so no node accepted it. `host confirm-down` succeeded, `vm start` booted a second copy, and nothing could tell the first to stop.

**Cause.** The [checks of the handoff port](frozen-host-is-confirmed-down.md) took a failed verification for an absent agent. An expired certificate takes the same path.

**Fix.** An answer with an unverified certificate that has the host's role and name refuses the confirmation. Such an answer can cause nothing but that refusal, which a silent listener can cause too.

**Cost.** A replacement machine with an invalid certificate at the old address delays the confirmation until it has a valid one, or its agent is stopped.

**Test.** `TestAgentWithAnUntrustedCertificateIsNotDown`.
