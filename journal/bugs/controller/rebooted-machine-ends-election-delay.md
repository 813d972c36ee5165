# The wait for a silent controller ended at its first refused connection

**Found by** a tester (a model) of the operator's tools. The machine of the only intact controller dropped packets for 36 s, and then refused connections. A rolled-back and a lagging controller elected a leader that lacked a confirmed disk.

**Cause.** The delay before an election depended only on the latest poll, so it fell from 45 s to 5 s. The nodes were still dialing that machine, between two SYN retransmissions that were many seconds apart.

**Fix.** A peer counts as silent for 25 s after its last timeout, unless it answers. The bound of 45 s stays. A controller cannot see a silence that has ended before its start, so a node also gives up a dial after one retransmission (`TCP_SYNCNT`), and tries the next controller.

**Rejected.** The highest count of silent peers would turn one reset connection into a wait of 45 s. A wait for a first node would delay every start without nodes.

**Still open.** A machine can accept a connection, and then reboot without resetting it. If its silence ends before the other controllers start, a node in that attempt can still be up to 20 s late. After a wrong election without this fix, two runs also created a disk on the outdated records once the intact controller had returned. That was not traced.

**Tests.** `TestWaitForASilentPeerOutlastsItsFirstRefusal` and `TestDialerLimitsSYNRetransmissions`.
