# An outage of an external etcd delayed the leader long after its end

**Found by** a tester (a model) of the controllers. A leader came 41 to 46 s after etcd had returned.

**Cause.** gRPC's default delay between connection attempts grows to two minutes.

**Fix.** It is at most a second, as for every other connection.

**Test.** `TestExternalEtcdIsRedialedOften`.
