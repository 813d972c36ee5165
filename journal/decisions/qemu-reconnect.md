# Adopting a QEMU that has missed the disconnect

## Problem

The first test that killed the source agent inside the pause hung. QEMU's main thread was waiting for a vhost-user reply
inside `cont`.

In 7.2.22, `vhost_user_async_close` removes the socket's event handler, and its bottom half does the cleanup and puts the
handler back only if the device is started. A disconnect from a stopped device therefore leaves QEMU believing that it is
connected, for the rest of the process. The socket still reconnects by itself. 9.1 removed the condition. Earlier runs had
restarted the back end only under a running guest, and so never met this.

Three things follow:

1. The new connection has no handshake. The back end saw no `REPLY_ACK`, and did not answer a message that asked for it.
2. After a second crash QEMU sends nothing at all, since it takes the device to be running.
3. If a migration then ends while the socket is disconnected, `vhost_log_global_stop` fails and QEMU calls `abort`. This
   one was read in the source, not provoked.

## Choice

The back end answers `need_reply` on a connection without a handshake. Every adoption waits for the reconnect before it
ends a migration, and then sends `stop` and `cont`. The agent cannot ask QEMU whether it has missed a disconnect, so it
always does this. The FIFO keeps a migration from ending by itself in the meantime.

That `stop` asks a back end that knows no ring for its base. Deriving the base from the in-flight log was the first idea.
It fails for a crash between the last unmark of a batch and the store of the log's used index, which looks the same as a
crash just after that store unless one can read the ring. So the back end answers zero, and ignores the base at the next
start on such a connection. The base only guards against a missing log, and a connection without a handshake comes from a
QEMU whose log is already in the runtime directory.

## A guest that never starts its disks

A migration completes when the destination holds the disks, and a device fences when it starts. A guest in firmware or
without a driver would stay `finishing`, and after a rollback its next pause would wait for a replay for ever. Fencing at
every Resume would add an epoch and a second fence to each pause. Instead the agent fences a disk that is still stopped
after 250 ms, with a session that never calls `EndReplay` and so settles nothing.
