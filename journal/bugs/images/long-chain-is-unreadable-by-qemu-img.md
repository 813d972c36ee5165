# `qemu-img` could not read a long chain

**Found by** a model tester of user reports. With one directory per export, it failed at about 155 levels.

**Cause.** QEMU concatenates the relative paths up to `PATH_MAX`, and nothing bounded a chain.

**Fix.** Each manifest has its chain's length and path bytes, and an export beyond 1,000 files or 3,072 bytes is refused. `./` precedes only a name with a colon.

**Cost.** Such a job needs a full export now and then.

**Test.** `TestChainThatQEMUCouldNotOpenIsRefused`.
