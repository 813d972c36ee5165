# A damaged VM record

**Problem.** One record with a wrong checksum, or one orphan that could not be killed, stopped the agent's start. No guest of the host then had disks.

| Option | Result |
|---|---|
| Use the previous entry, or the spare file | It may say `running` for a released copy, which would run twice. |
| Report the copy as running, and leave it alone | An incoming copy has the higher grant, so the controller would stop the real one. |
| Destroy the copy | Safe, but loses a healthy VM in the usual case. |
| Ask the VMM | Chosen. |

A guest runs only in state `running`. In that state no revocation can have raised the floor, so the assignment gives the rest. Unacknowledged results and outcomes are lost, as in a power loss.

A paused or silent guest could be in any state, and is destroyed. Its floor is unknown, so a marker file makes the host refuse every grant of the VM until it reboots. The highest floor would have been simpler, but a refusal reports the floor, and the controller would raise the VM's counter to it. The host gives no binding answer until that VMM has exited.

A damaged length used to read as the end of the log, which returned an older record without an error. Lengths above 4 KiB that are not the end marker now count as damage. A file that is cut off between entries still reads as an older record.
