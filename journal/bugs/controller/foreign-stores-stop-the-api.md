# Two foreign store nodes stopped the API of intact records

**Found by** a tester (a model) of the fixes to missing records. Two nodes with another cluster's directories were refused while one of the cluster's three was down, and every command advised a restore.

**Cause.** As many refused nodes as admitted ones disproved the records.

**Fix.** An admitted majority of three or more recorded store nodes outweighs any number of foreign ones. Without that majority, a refusal still counts until the term ends.

**Test.** A case of `TestEvidenceOfMissingRecords`.
