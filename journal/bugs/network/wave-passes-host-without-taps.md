# A wave passed a host that could create no tap

**Found by** a model tester of networks. Its patch had removed the module `tun`.

**Cause.** The agent's own error counted as no evidence, and the sample VMMs have no NIC.

**Fix.** The health check creates a tap with its qdiscs.

**Cost.** None.

**Test.** `TestHealthCheckFailsOnAHostThatCannotCreateTaps`.
