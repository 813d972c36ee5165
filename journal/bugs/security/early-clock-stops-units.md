# An early clock at the boot kept the daemons down

**Found by** a model tester of a user's first weeks. They exited with 2, which systemd does not restart.

**Cause.** Every error of the credentials counted as an invalid setting.

**Fix.** A daemon waits until its certificate is valid. Exit code 1 would have restarted it a hundred times a second.

A daemon with a settings file, as every unit has, also waits for a path that does not exist, such as a late mount of its `pki-directory` or a `vmm-path`. Ordering the units after `remote-fs.target` would miss mounts with `nofail`.

**Cost.** A mistyped path in a settings file makes the daemon wait with a warning, instead of exiting with 2. `--dry-run` and a reload still fail at once.

**Test.** `TestDaemonWaitsForACertificateThatIsNotValidYet` and `TestDaemonWithASettingsFileWaitsForLateMounts`.
