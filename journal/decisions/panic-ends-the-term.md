# A panic ends the term, and not the process

**Problem.** Four bugs let one call or one record crash every controller in turn. A controller is also an etcd voter and a gateway, the client repeated its call on each leader, and two restarts close the records.

| Option | Result |
|---|---|
| Recover and continue with the same core | Rejected. Its write group is half edited, and deferred calls flush it. |
| Skip the failing object | Rejected. Its disks and its host would look free. |
| Recover under the mutex, discard the core, resign | Chosen. It equals a crash of the leader, which the tests already cover. |

After a panic, the leader commits no write and releases no command or answer. The call that has panicked gets `INTERNAL`, and the others `UNAVAILABLE`. The controller resigns, and waits as long as an isolated leader does. Contradictory records, which ended the process, do the same. `parallel.RunParts` passes a panic to its caller, since the core loads on several goroutines.

**Limits.** A record on which every leader panics still stops the API, although backups and etcd continue. Go cannot recover from a stack overflow.
