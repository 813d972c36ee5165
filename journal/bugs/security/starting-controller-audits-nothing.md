# A controller that waited for etcd audited no call

**Found by** a model tester of the guards, by reading.

**Cause.** Its temporary server, which refuses every call with the cause, had no audit log.

**Fix.** It logs each refused change of an operator or viewer once a minute, without the request. Nodes are left out, since all of them retry meanwhile.

**Cost.** None.

**Test.** `TestCallNamesWhatAStartingControllerWaitsFor`.
