# A wave waited for a controller that had been removed

**Found by** a tester (a model) of the controllers' fixes. A host on its former machine failed after the patch timeout, in every wave.

**Cause.** A controller's record is never deleted.

**Fix.** With an embedded etcd, only its stored members count as a machine's controllers.

**Test.** `TestRetiredControllerIsOnNoMachine`.
