# `--attempt-timeout` cancelled an advancing pre-copy at its first second without a chunk

**Found by** a tester of the clients (a model), by reading. Release 0.4.0 has it too.

**Symptom.** With `--attempt-timeout 4s`, a copy at `--bandwidth 200KiB` was cancelled after 5 s. A faster one was cancelled when its destination's agent froze for 3 s.

**Cause.** The controller spares an overdue attempt while its latest report has a rate above zero. That rate counted the whole chunks of the last second, and a chunk has 252 KiB.

**Fix.** The source measures from the last sample at which its total has grown. The rate falls during a silence, and is zero after the 30 s at which a silent stream is closed. libvirt's progress takes the same path. No protocol has changed.

**Cost.** An overdue attempt that has stalled is cancelled up to 30 s later.

**Test.** `TestPrecopyHasARateBetweenItsChunks` in `internal/agent/migration`.
