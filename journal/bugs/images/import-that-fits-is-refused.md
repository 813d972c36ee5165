# An import that fits is refused

**Found by** a tester (a model) of [the fix](sparse-import-fills-store.md) that causes it. Nine empty nodes of 400 MiB refuse a disk of 10 TiB that would fill them to 30%.

**Cause.** The command requests the disk's whole index as data. The controller assumes that all data can land on one node, and with `--overwrite` it subtracts only the live data.

**Not fixed.** The controller would have to count the index for each segment, which was not tried. The fix stays, because a full node stops other VMs.

**Test.** `TestImportIsAcceptedIfEachNodeHasSpaceForItsShareOfTheIndex`, an expected failure.
