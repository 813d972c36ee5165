# An overlay on a linked export could not be restored

**Found by** a model tester of the fixes to exports. It moved an overlay to another volume and left symbolic links. `disk restore` then failed, and an export `--since` that file exited with 0 but was unreadable, also by `qemu-img`. Release 0.4.0 handled both.

**Cause.** The fix for `--since latest` followed a link whenever the target had the manifest, even if the image or the base was not beside it.

**Fix.** Links are followed one at a time, and a target is taken only if it lacks neither an image nor a base that the link has.

**Cost.** None. If both paths lack the same file, the target is still preferred.

**Test.** `TestLinkIsNotFollowedAwayFromTheImageOrTheBase`.
