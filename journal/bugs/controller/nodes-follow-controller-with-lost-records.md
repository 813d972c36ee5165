# Nodes followed a controller that had lost its records

**Found by** a model that fixed [the vote of a rolled-back controller](rolled-back-controller-votes.md). A single controller returned with an empty or older data directory. The nodes connected, although they had seen a later position of its log, and `disk list` succeeded without a confirmed disk.

**Cause.** A node trusted any controller with a certificate.

**Fix.** The leader key has a random id of its records, a count of their writes, and the counts with which the last 16 terms began. Nodes learn the id and the count with each heartbeat. A gateway refuses a node that has seen another id, or more writes than a later term began with. A false position therefore excludes only its own node. A restore and `--accept-old-records` start a new id that admits every node. [The manual](../../../docs/internals/controller.md#witnessed-records) has the limits.

**Cost.** After a snapshot of every controller is put back, the operator must confirm it. A command could overtake the first store node, so a leader with empty records waits up to 2.5 s for one.

**Test.** `TestEmptyRecordsAnswerOnlyOnceTheStoreNodesCouldHaveReported`, `TestNodesFollowNoWipedController`, `TestRollbackOfEveryControllerIsDetected`, `TestNodeIsRefusedOnlyByRecordsThatLackItsWrites`.
