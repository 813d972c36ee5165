# A resume without the lease ran a released source beside its destination

A model tester found it, in the part `leads`. After a client had died in a migration's last step, `qemu-monitor-command cont`, or a detachment of the lease and `virsh resume`, ran both copies for 15 s.

**Cause.** Neither asks for the lease, and the agent refused the disks' start without stopping QEMU.

**Fix.** QEMU starts its disks before its vCPUs. From the handover on, the back end withholds its replies to a start, as the agent withholds a lease. A commit then kills QEMU at once, and an abort lets it go on, so the only copy is never killed. For a guest without a started disk, the agent polls the state four times a second, and kills it, or suspends it while the attempt is undecided.

**Cost.** One field in the instance's state. One more message to the socket holder, which keeps QEMU waiting if the agent dies. A guest without a started disk [needed more](released-source-without-started-disk.md).

**Test.** `TestTheDisksStayConnectedThroughFaults` and `TestAGuardWithholdsTheRepliesToAStart`.
