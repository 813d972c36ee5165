# The disk device: detailed rules

The edge cases and constants behind `docs/internals/virtio.md`, as of commit 1f105c2. The code is the authority.

## vhost-user

| Event | Effect |
|---|---|
| Every ring that has a kick descriptor is enabled, in either order. Without `PROTOCOL_FEATURES`, the descriptor enables it. | The device starts. With `LOG_ALL` it first waits for `SET_LOG_BASE`. |
| `SET_VRING_ENABLE` 0 or `GET_VRING_BASE` on any running ring; a disconnect | The whole device suspends. The base returned is the true next available index, or `used.idx` if the guest has moved that out of range. |
| `SET_MEM_TABLE`, `ADD_MEM_REG`, `REM_MEM_REG`, `SET_LOG_BASE`, `SET_FEATURES`, `SET_VRING_ADDR`, `SET_VRING_CALL` or `SET_VRING_KICK` while running | Applied without a restart. A ring cannot move, and event index cannot change. |
| `GET_INFLIGHT_FD` after any `SET_INFLIGHT_FD`, also to an earlier agent | Device reset |
| A start on rings at index 0 that contradict the log | Device reset. The guest was reset before a migration. |
| The first start on a host, with bases of 0 or without a queue, although the log has requests there | Device reset. Only a front end that has lost a back end on this host may offer `used.idx`. |
| The same, after a crash of the agent in that start | Device reset, unless a used ring has wrapped and the available ring does not begin with the logged requests. Without a reset, that takes the same requests again. The driver must have zeroed its rings. |
| `SET_INFLIGHT_FD` | The region is one page that the back end never reads. |
| A connection without `SET_PROTOCOL_FEATURES` | It comes from a QEMU that missed a reconnect. Requested replies are sent, and the offered base is ignored. |
| A refused start | A log line, and an error reply if one was requested and the cause is not the guest's ring. A paused QEMU that may not run gets none either: the resume restarts its disks. The connection stays open. |
| Any invalid message | The connection closes. |

Messages that arrive together are answered with one write. A connected disk uses two goroutines and no timer.
A new memory table keeps the mapping of each file that the previous one had, so a rollback unmaps nothing.
