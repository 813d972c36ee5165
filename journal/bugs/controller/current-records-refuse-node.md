# The current records refused nodes that outdated ones had admitted

**Found by** a tester (a model) of the controllers. A controller started once with an empty data directory, and admitted hosts that had restarted. With its own directory back, it refused them all.

**Cause.** A gateway gave out positions in records that the store nodes had disproved.

**Fix.** The leader tells the gateways when they may: while nothing disproves the records, once a majority of the store nodes is admitted or 10 s have passed.

**Cost.** Until then, no node witnesses the writes of a new term. If every witness stays away for those 10 s, outdated records still give out positions; a restart of a host's agent clears its own.

**Test.** `TestCurrentRecordsAdmitHostThatOutdatedOnesAdmitted`, `TestEvidenceOfMissingRecords`.
