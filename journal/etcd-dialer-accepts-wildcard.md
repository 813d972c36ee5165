# An etcd member accepted a wildcard certificate of a peer that it dialled

**Found by** a reading of the code (by a model). The holder of any wildcard or two-role certificate of the CA could answer at a peer's address, and so read and send Raft messages.

**Cause.** etcd's dialer checked only the DNS name of the controller role, and takes no callback.

**Fix.** The certificate's common name must also be in `--etcd-cluster`, or be that of a stored member. The first list alone cost the quorum of two members that omitted each other. Such a certificate in a member's own name still passes.

**Test.** `TestMemberDialsOnlyCertificatesThatNameAMember`, `TestMembersThatOmitEachOtherAreAQuorum`.
