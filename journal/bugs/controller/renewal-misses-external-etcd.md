# A renewed certificate never reached an external etcd

**Found by** a tester (a model) of the operator's tools. It renewed every certificate by the runbook. Once the old ones had expired, a restart of etcd left no leader.

**Cause.** The etcd client got one TLS configuration at the controller's start, with the certificate of that time.

**Fix.** Each handshake takes the current certificate.

**Test.** `TestExternalEtcdGetsARenewedCertificate`.
