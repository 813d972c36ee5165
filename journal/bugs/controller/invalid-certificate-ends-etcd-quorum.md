# An invalid new certificate ended etcd's quorum

**Found by** a tester (a model) of the controllers. The log said that the previous certificate was kept, but members could not reconnect.

**Cause.** etcd's dialer read the operator's files at each handshake.

**Fix.** It reads a copy of the last valid pair, `etcd-peer.pem` in the data directory.

**Test.** `TestPeerDialerKeepsTheLastValidCertificate`.
