# An agent restart made the guest receive console input twice

**Found by** a tester (a model) of QEMU guests. A guest that echoes its serial port received 13,510 lines for 13,410 sent, across 20 restarts.

**Cause.** The controller repeats an unanswered request on the host's next connection, and the agent remembered request ids only in memory.

**Fix.** The agent saves the last 16 requests in the copy's directory before it writes. Before that it sets the FIFO's modification time to a value derived from the id. The write replaces that time, so the next agent can tell a request that was saved but not written, and performs it.

**Cost.** One small file on tmpfs per request.

**Test.** `TestNextAgentWritesRepeatedConsoleInputOnce`.
