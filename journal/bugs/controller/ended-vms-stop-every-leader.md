# VMs that ended during a failover made every leader lose its term

**Found by** a tester (a model) of the guards. Each leader failed with "request is too large".

**Cause.** All reports of a Hello were one atomic write.

**Fix.** Each report is its own write. The core's tests now require every write to fit one request, and a commit that etcd refuses for good fails at once.

**Test.** `TestReportsOfOneHelloFitEtcdsRequests`.
