# Importing and exporting disks

## Problem

An image has to reach the store without a second write path around the fence.

## Options

Neither of the first two was built.

- **Stream through a host agent.** The operator would need no link to the store nodes. But it needs a new protocol, a
  kind of copy without a VMM in the handoff's state machine, and a host that is then unsafe to reboot.
- **A lock in the controller** that refuses VM starts during a copy. A killed command would leave it held, so it needs a
  lease or an unlock command, and the fence would still have to be the authority.
- **The command is a store client with its own grant.** Chosen. Recovery, quorum writes and checksums are the host's
  code, and the controller gains one call.

The holder of such a grant is `operator:NAME`, which no host can be called. A cold start skips these holders when it
collects binding answers. An operator runs no VM, so the fence is enough, and waiting for one would block the start for ever.

The price is that a VM started during an import boots from a partly written disk. The import is fenced and says so.
