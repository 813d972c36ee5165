# A daemon ignored a SIGTERM just after its start

**Found by** a tester (a model) of the core, in an audit run on a busy machine. A controller had not exited 30 s after the signal.

**Cause.** `drainless ROLE run` caught the signal, and then replaced itself with the daemon's program.

**Fix.** A command that only executes another program catches no signal. A daemon catches signals only once it knows that no test flag makes it execute `drainless-testing`.

**Test.** `TestOnlyCommandsThatStayInTheProcessCatchSignals`, `TestDaemonCatchesSignalsOnlyIfItStaysInItsProcess`.
