# A lease that libvirt no longer waited for stranded a migrating guest

**Found by** a model tester (part `check-images`). It froze a destination's agent for 12 s around the commit. About one migration in six became `unresolvable`, although the guest had never run there, so only discarding its memory went on. Release 0.4.0 has the same code.

**Cause.** The lease server gives up after 10 s, and libvirt kills QEMU. The agent counted a grant as a possible run of the guest in two cases in which libvirt never got it:

- At the thaw, the commit opened the gate before the request's timer or the reader of its connection had run.
- The freeze fell between the saved grant and its reply.

**Fix.** The agent asks the kernel before a grant whether its caller is still connected. It withdraws the first grant to an incoming guest if the write of the reply fails, and reports QEMU's exit only after that write. The source then resumes. Cost: one `poll` in the pause.

**Tried.** The first check alone: 3 of 3 runs of the script still failed.

**Test.** `TestAnArrivalKeepsOnlyAGrantThatItsCallerGets`. On real processes: `TestAnAgentsFaultAtEachStep/destination-freeze` with `-step libvirt.acquire -fault-duration 12s`.
