# An overlay was written on a chain that could not be restored

**Found by** a model tester of earlier leads. The full export had been replaced, and `--since` exited with 0.

**Cause.** The export walked the manifests without comparing them, in a second implementation of the restore's walk.

**Fix.** One function loads both chains. For an export it stops at a manifest that is absent, and refuses one that differs or is damaged.

**Cost.** None.

**Test.** `TestOverlayOfABrokenChainIsRefused`.
