# An image that was written through a mapping gave a mixed disk

**Found by** a tester (a model) of the tools. The import exited with 0.

**Cause.** A regular file was compared only by size and time of modification, and a store to a mapped page that is already dirty changes neither.

**Fix.** The data of every source is hashed before and after the copy, so it is read three times. Holes are skipped.

**Test.** `TestChangedSourceIsDetected/mapped_file`.
