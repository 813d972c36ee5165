# A truncated fixed VHD was imported as a shorter raw disk

**Found by** a tester (a model) of the operator's tools. A 64 MiB image cut to 40 MiB gave a disk whose partition ended beyond it, and exit code 0.

**Cause.** The only signature of a fixed VHD is its last sector, and a raw image had no check of its length.

**Fix.** A raw image is refused if its GPT or MBR covers more than the file, or if its name is that of a format with a signature at the end. Refusing every size that is no multiple of 512 was rejected: small files are documented to be padded.

**Test.** `TestTruncatedRawImagesAreRefused` and `TestEveryCutIsRefusedOrLosesNothing`.
