# A restore of the controllers excluded each rebooted host that ran a domain

**Found by** a tester of the clients (a model), in random commands on a domain beside power losses, backups and restores. Release 0.4.0 did not have it.

**Symptom.** A host had rebooted since the backup, as all do in a wave, and ran a libvirt domain. After the restore the controller refused it without end: "its earlier boot still has guest process 510". That was the socket holder of the healthy domain.

**Cause.** A host with an unrecorded boot id looks for processes of the recorded boot. Such a process names a copy whose directory no longer exists. The search ended that name only at a slash, a space or NUL. A domain's holder has its directory inside a JSON argument, so the name included the following fields, and never existed.

**Fix.** The search takes exactly the characters of a copy's name. No other code reads a path from a command line.

**Cost.** None.

**Test.** `TestProcessOfTheCurrentBootIsNoRemainderOfAnEarlierOne` in `internal/agent`.
