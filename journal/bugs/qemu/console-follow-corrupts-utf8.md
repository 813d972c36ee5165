# `vm console --follow` replaced valid characters

**Found by** a tester (a model) of real guests, whose guest printed text beyond ASCII slowly. About 40 characters in 100 lines became `?`.

**Cause.** The command validated the bytes of each read by themselves.

**Fix.** It leaves an unfinished character for the next read.

**Test.** `TestFollowedConsoleKeepsCharactersThatSpanReads`.
