# A rollback paused a QEMU guest for 0.15 s per GiB that it had read

**Found by** a tester (a model) of the specifications.

**Cause.** QEMU sends its memory table at every device start. The back end mapped it again and unmapped the previous one before it replied, which removes a page table entry for every page that the disk has accessed.

**Fix.** A file is mapped once, whole, and a new table shares that mapping. After reads into 3.5 GiB, a rollback's pause fell from about 550 ms to 33 ms.

**Cost.** None.

**Test.** `TestNextTableKeepsTheMappingOfTheSameFile`.
