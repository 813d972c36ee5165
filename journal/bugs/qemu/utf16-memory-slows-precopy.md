# A guest with UTF-16 text in its memory migrated at 64 KiB per round trip

**Found by** a tester (a model) of the latest fixes. With a round trip of 10 ms its pre-copy did not end.

**Cause.** The fix for idle guests counted the flag bytes of a zero page anywhere in the stream, and those are a quotation mark in UTF-16.

**Fix.** A record counts only if it has the whole form, and the next one has a higher offset.

**Test.** `TestOnlyAStreamOfZeroPagesIsCounted`.
