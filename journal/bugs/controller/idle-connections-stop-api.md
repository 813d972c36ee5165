# Idle connections stopped a controller's API

**Found by** a tester (a model) of the guards. 8,000 connections that sent nothing made every command fail.

**Cause.** Each held one of 128 permits for 500 ms.

**Fix.** A connection takes a permit only once its first TLS record has arrived. The latest 2,048 others wait without one. A client that sends a whole record and then stalls still holds a permit for 500 ms, which is a known issue.

**Test.** `TestPeersWithoutAWholeRecordAreNotAdmitted`. The earlier test required the delay for silent peers, and now requires it for stalled ones.
