# Console output was lost at an agent restart with a full runtime directory

**Found by** `TestFullRuntimeDirectoryRefusesNewVMsAndLetsTheRestLeave` on a busy machine, where the guest's only output came between the filling of the directory and the restart. The test then timed out.

**Cause.** The agent had taken the output from the FIFO, and could not create the file that replaces the log.

**Fix.** The log's file exists from the launch on. If it cannot be replaced, the agent overwrites it with the end of the text that fits in its pages.

**Cost.** One page of tmpfs per QEMU. With a full directory, a restart can still shorten the log at its start.

**Test.** `TestConsoleLogKeepsItsEndWhenNoFileCanBeCreated`.
