# CI's libvirt test needed only one pending request

A model's audit of loosened checks found it. The short form had stopped waiting for 1,024 requests, and a kill of the destination no longer raced with the Commit.

**Cause.** A starved guest does not refill its queues before its requests complete. Waiting for one full sample again carried 235 to 934 requests under load.

**Fix.** Both forms begin with a migration in which the storage completes nothing from fio's start until the Commit, and require exactly 1,024 carried requests. The stall begins during the copy, since it would also delay the destination's registration. `kill-racing-commit` is a case of its own, for each of the destination's four processes, and for QEMU in the short form.

**Left as it is.** The short form's wave keeps `--max-pause 8s`, with which a guest converges on two busy cores.
