# A node was released although another's packets did not reach an idle host

**Found by** a model that tested the permits. It dropped only the packets from one store node to an idle guest's host, and asked for the maintenance of a second. That was granted after 2 s, and the guest's next write stayed pending. 0.4.0 has the bug too.

**Cause.** The node took any received byte for evidence. The host's first message after such a cut arrives, and the host reports the missing answer only 6 s later.

**Fix.** A connection is also silent since the last data that the host's kernel has acknowledged, which `TCP_INFO` shows.

**What failed.** With only that, one of four tries still got its permit after 9 s. That is when the host gives up, and its reset arrives, so the node probably forgot the connection before the others had reported the cut. A connection that ends with stalled data now counts for the usual 15 s.

**Cost.** One system call per heartbeat for each busy connection from a host, and one per message for an idle one. A busy one's evidence can be a heartbeat older. A proxy that ends TCP between the two hides the cut as before.

**Test.** `TestSilenceLastsWhileOnlyTheHostsPacketsArrive` in `internal/store/link`. That the node keeps an ended connection was tested only on real processes.
