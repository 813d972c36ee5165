# The import of a block device stored stale pages

**Found by** a tester (a model) of the clients. With a mounted partition, `disk import` of the whole device exited with 0 and stored a state that the device never had. A second import, under `fsfreeze`, stored the files of the first.

**Cause.** Writes to a partition do not update the page cache of the whole device. The copy and both hashes read only that cache.

**Fix.** The cache is dropped when the device is opened, and the last hash reads with `O_DIRECT`. So a stale page that the kernel could not drop also fails the import. That hash has no readahead.

**Test.** `TestChangedSourceIsDetected/block_device`, which writes the backing file of a loop device.
