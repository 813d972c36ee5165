# An etcd member accepted a wildcard certificate of a peer that it dialled

**Found by** a reading of the code (by a model). The holder of any wildcard or two-role certificate of the CA could answer at a peer's address, and so read and send Raft messages.

**Cause.** etcd's dialer checked only the DNS name of the controller role, and takes no callback.

**Fix.** The certificate's common name must also be in `--etcd-cluster`, or be that of a stored member. The first list alone cost the quorum of two members that omitted each other.

**Still open,** as `etcd-dialer-accepts-wildcard`: such a certificate in a member's own name. `pki issue` makes none, so it takes the operator's own CA. `TestMemberDialsNoCertificateOfSeveralRolesInAMembersName` is expected to fail.

**Tried,** against Go's verifier alone: a copy of the CA for the dialer, whose name constraints exclude the other three roles. It refused both kinds of certificate. It also refused controller certificates that verify today: one with a `urn:uuid:` name, one with a second DNS name that ends in a dot, and one with a name below `host.drainless.internal`. A cluster with those would lose its quorum in the upgrade, so the change was dropped.

**Test.** `TestMemberDialsOnlyCertificatesThatNameAMember`, `TestMembersThatOmitEachOtherAreAQuorum`.
