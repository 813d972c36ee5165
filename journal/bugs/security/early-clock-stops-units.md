# An early clock at the boot kept the daemons down

**Found by** a model tester of a user's first weeks. They exited with 2, which systemd does not restart.

**Cause.** Every error of the credentials counted as an invalid setting.

**Fix.** A daemon waits until its certificate is valid. Exit code 1 would have restarted it a hundred times a second.

**Cost.** None. A `--vmm-path` that is not mounted yet still exits with 2.

**Test.** `TestDaemonWaitsForACertificateThatIsNotValidYet`.
