# A UEFI guest stayed frozen for up to 16 s after its agent's return

**Found by** the list of admitted faults (a model). After an absence of 17 s, a write of a variable took 31.2 s.

**Cause.** QEMU's NBD client doubles its sleep between connections, and has no setting for that. The monitor is frozen with the VM, so no command can end the sleep.

**Fix.** An agent that adopts a guest with a flash interrupts QEMU's sleeping threads. Those block every signal but glibc's internal one for `setuid`, whose handler ignores another process. It is sent only if QEMU has a handler for it. The same write then took 17.2 s on QEMU 10.0 and 11.1, and 20.6 s on 7.2 on a busy machine.

**Rejected.** A process that keeps the socket listening costs memory for each guest, and would keep `host confirm-down` refused after QEMU's end. If QEMU inherited the socket itself, an agent that may not trace it could never accept the waiting connection.

**Cost.** One walk through `/proc` for each adoption of a UEFI guest. With another C library, or a kernel without `wchan`, the wait is as before. The freeze until a quorum has the write stays, since the guest takes its end as proof of storage.

**Test.** `TestUEFIVariableWriteDoesNotWaitForQEMUsNextRetry`.
