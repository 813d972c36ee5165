# An LZMA file or a VMDK descriptor was imported as a raw disk

**Found by** a tester (a model) of the clients: `lzma -9` by a run, and the descriptor by reading. The import succeeded, and the disk had the file's own bytes.

**Cause.** The signatures included parts that vary: LZMA's dictionary size, and the descriptor's first comment.

**Fix.** The import accepts as LZMA's header any dictionary size that an encoder writes, and checks the other fields too, so that raw images do not match. A descriptor is a file that has only comments and assignments before `createType`.

LZMA has no magic number. A file with other than the default `lc`, `lp` and `pb` is recognized if it has no size, as xz writes it, or by the name `.lzma`. With a size, the other fields alone also match sparse raw data.

**Test.** `TestLZMAFilesOfEveryDictionarySizeAreRefused`, `TestVMDKDescriptorsWithAnotherFirstLineAreRefused`, `TestRawImagesThatResembleOtherFormatsAreImported` and `TestLZMAFileWithCustomPropertiesIsRefused`.
