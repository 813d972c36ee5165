# A controller whose etcd failed did not log why

**Found by** a tester (a model) of the controllers. 20 of 24 exits on a full disk had no message.

**Cause.** etcd ends the process before the asynchronous log is written.

**Fix.** A fatal entry flushes the log.

**Test.** `TestLogIsFlushedBeforeEtcdEndsTheProcess`.
