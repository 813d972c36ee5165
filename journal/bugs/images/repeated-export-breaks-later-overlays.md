# Repeating an export could break the overlays on it

**Found by** a model tester of the fixes to exports. On a striped disk, 2 of 49 repetitions of one `--since` export had another checksum, so the next overlay no longer restored. Release 0.4.0 passed 60.

**Cause.** Whether a zero range was omitted depended on the data map, which the concurrent data ranges of the same region were changing.

**Fix.** Only the base's map decides. On a base without a map, an overlay has every zero range, as in release 0.4.0.

**Cost.** The first overlay on an export of release 0.4.0 also lists the trimmed ranges of a growth.

**Test.** `TestOverlayDoesNotDependOnTheOrderOfRanges`.
