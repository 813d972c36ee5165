# An overlay named a symbolic link as its base

**Found by** a model tester of the operator's tools. A job that passed `--since latest` wrote overlays of which none could be restored.

**Cause.** Only the links of the base's directory were resolved.

**Fix.** A link to an image or manifest is followed if its target is the same export.

**Cost.** A chain that release 0.4.0 wrote this way needs its base paths edited.

**Test.** `TestOverlayNamesTheTargetOfALinkToItsBase`.
