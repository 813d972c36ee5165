# An import that fitted was refused

**Found by** a tester (a model) of [the fix](sparse-import-fills-store.md) that caused it. Nine empty nodes of 400 MiB refused a disk of 10 TiB that would fill them to 30%.

**Cause.** The command requests the disk's whole index as data. The controller assumed that all of it can land on one node, and with `--overwrite` it subtracted only the live data.

**Fix.** The controller takes the index out of the request, and charges each node for the share of its segments. A disk's record keeps the index of its last complete import, which the next one replaces in each segment without a snapshot.
A field of its own in the request was rejected, because a leader of 0.4.0 refuses unknown fields.

**Cost.** One field of the record. Without it, as for a disk that 0.4.0 has imported or after a failover during the import, the next overwrite is charged for its share again. The data itself still counts in full on each node, up to the size of its segments.

**Test.** `TestImportIsAcceptedIfEachNodeHasSpaceForItsShareOfTheIndex`.
