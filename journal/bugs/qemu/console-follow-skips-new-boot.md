# `vm console --follow` could skip the beginning of a new boot's output

**Found by** a reading of the code (by a model).

**Cause.** The command recognized a cold start only by a log that was shorter than its offset. If the new boot had already printed more, the text before that offset was omitted.

**Fix.** `GuestStatus.console_log_id` changes with each cold start, and the command then reads from offset zero.

**Tests.** `TestConsoleSessionReadsANewLogFromItsBeginning`, `TestConsoleLogIDChangesOnlyWithAColdStart`.
