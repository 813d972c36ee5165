# The first file of a segmented DMG was imported with wrong data

**Found by** a tester (a model) of the clients. The command exited with 0, and half of the blocks differed. The file was built from the format's description, not by `hdiutil`. An intact DMG with bzip2 chunks was refused as a bzip2 file.

**Cause.** QEMU ignores the trailer's segment count, and reads chunks beyond the data fork without an error. A DMG begins with its first chunk, whose signature was tested before the trailer's.

**Fix.** A segment count above 1 is refused, and the trailer is tested before the signatures of compressed files and archives. `qemu-img` needs its module `dmg-bz2` for bzip2 chunks, and fails without it.

**Test.** `TestDMGTrailerDecidesTheFormat`.
