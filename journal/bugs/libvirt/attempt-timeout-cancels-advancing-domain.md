# `--attempt-timeout` cancelled a libvirt migration that advanced

A model tester found it, in the part `clients`. A domain whose copy took longer than the timeout could never move, and no migration showed a progress.

**Cause.** The progress came from the bytes on the agents' stream, which has no memory under libvirt.

**Fix.** The driver passes the job's bytes and rounds to the stream.

**Cost.** The job's statistics are read every 400 ms, instead of every second.

**Test.** `TestTheStreamGetsLibvirtsBytesAndRounds`.
