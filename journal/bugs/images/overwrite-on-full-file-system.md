# A failed export left neither the old nor the new one restorable

**Found by** a model tester of earlier leads. The file system had space for the image, but not for its manifest.

**Cause.** The image was renamed before the manifest was written.

**Fix.** Both are written and synced before either rename.

**Cost.** A crash between the two renames still separates them. The new image is then complete, and `disk import` reads it.

**Test.** `TestFilesThatBelongTogetherAreReplacedOnlyIfAllAreWritten`.
