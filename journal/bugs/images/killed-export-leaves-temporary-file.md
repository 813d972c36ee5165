# A killed export leaves a hidden temporary file

**Cause.** `disk export` writes through `atomicfile.ReplaceDurably`, whose temporary file is beside the target and has a random name with a leading dot. The command removes it after an error, SIGINT or SIGTERM, but cannot after SIGKILL. No later export removes it. The target is unchanged.

**Not fixed.** `O_TMPFILE` would leave nothing, but not every file system has it. It was not tried.

**Test.** `TestKilledWriterLeavesNoTemporaryFile` is expected to fail, as `killed-export-leaves-temporary-file`. It kills a process inside `ReplaceDurably`, and does not run the command.
