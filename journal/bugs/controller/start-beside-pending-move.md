# `vm start` beside a pending migration stored both requests

**Found by** a model's review of the causes, in `coretest`. With the owner disconnected, the record had a start and a move.

**Cause.** A start ignored the move.

**Fix.** A start replaces the request to migrate. An open attempt continues.

**Test.** `TestRandomCallsAndRestores`.
