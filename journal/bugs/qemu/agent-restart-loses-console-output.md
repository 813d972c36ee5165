# An agent's crash lost console output

**Found by** a tester (a model) of real guests, whose guest printed consecutive numbers. After a SIGKILL of the agent, `vm console` lacked a run of them.

**Cause.** The agent read the FIFO, and then saved the text.

**Fix.** One `splice` moves the text from the FIFO to the end of the log's file. The header now has the text's length, so the next agent knows what came after it. In a full runtime directory the agent still reads first, since the guest would block otherwise.

**Test.** `TestConsoleOutputIsInTheFileOnceItHasLeftTheFIFO`.
