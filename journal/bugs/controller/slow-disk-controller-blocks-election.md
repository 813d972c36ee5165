# One controller with a slow disk prevented every election

**Found by** a tester (a model) of the controllers. With 600 ms per sync there was no leader, even beside two healthy controllers.

**Cause.** A claim had a fixed timeout of 500 ms. Each one still committed, which looked like a renewal to the others.

**Fix.** A claim is an ordinary commit, which recognizes its own value. After a failed one the controller leaves the others a turn.

**Test.** `TestControllerWithASlowDiskIsElected`.
