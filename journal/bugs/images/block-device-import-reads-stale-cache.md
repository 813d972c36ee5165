# The import of a block device stored stale pages

**Found by** a tester (a model) of the clients. With a mounted partition, `disk import` of the whole device exited with 0 and stored a state that the device never had. A second import, under `fsfreeze`, stored the files of the first.

**Cause.** Writes to a partition do not update the page cache of the whole device. The copy and both hashes read only that cache.

**Fix.** A raw device is hashed and copied with `O_DIRECT`, which has no readahead. A conversion drops the cache first, and fails if it then differs from the device. A first fix did that for raw devices too. A second tester (a model) found that it refused a new ext4 that is mounted read-only, whose mount changes a sector only in the cache.

**Test.** `TestChangedSourceIsDetected/block_device`, which writes the backing file of a loop device.
