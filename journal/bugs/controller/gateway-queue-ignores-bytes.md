# A gateway's queue to the leader had no bound in bytes

**Found by** a developer (a model), by reading the code. It was not seen in a run.

**Cause.** The queue counted messages. After a power cut no report of a store node's Hello can be packed, and 2,048 such Hellos could wait, with every other message behind them.

**Fix.** A message counts once more for each 16 KiB, both for the limit and for the deferral of Hellos.

**Cost.** Each message is sized twice more.

**Test.** `TestQueueIsBoundedInBytes`.
