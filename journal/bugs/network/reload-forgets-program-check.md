# A reload ended a network program's `check`

**Found by** a model tester of networks. A disconnected VM then showed `running`.

**Cause.** The offer was only in memory, and was looked for only in the last 1,000 bytes of output.

**Fix.** An empty file in the copy's directory keeps it, and every line is examined.

**Cost.** A guest that 0.4.0 started has no such file until it moves.

**Test.** `TestProgramCheckOutlastsTheAgent`.
