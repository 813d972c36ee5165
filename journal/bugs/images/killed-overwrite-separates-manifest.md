# A killed export could leave neither the old nor the new backup

**Found by** a model, by reading. If `disk export --overwrite` was killed between the renames of the image and the manifest, `disk restore` refused the pair, and `--since` built an overlay on the manifest of an image that was gone.

**Cause.** Two renames are not atomic. The first also frees the old image, which can take seconds.

**Fix.** The new manifest first gets a hidden name that has the new image's inode number and time of modification. A reader prefers that file, so the first rename replaces both.
A fixed hidden name would need a lock against concurrent exports, and a lock on the directory would deadlock under `flock DIRECTORY drainless ...`.

**Cost.** One more sync of the directory. A copy of the two files after such a kill is still refused, and so is the pair by release 0.4.0.

**Test.** `TestFilesStayTogetherIfOnlyTheFirstIsRenamed`. `TestRandomExportChainsRestoreTheirSnapshots` also kills exports at their first rename, which now and then lands before the second.
