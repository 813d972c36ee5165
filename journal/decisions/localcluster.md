# Leaving nothing running

Guests must outlive their agent, and yet nothing may outlive a benchmark that is killed with SIGKILL.

| Option | Verdict |
|---|---|
| A parent-death signal on every process | Works for daemons. A guest would die with its agent. |
| One process group | Guests have their own session, and a killed parent cannot signal the group anyway. |
| A cgroup or a PID namespace | Needs privileges or delegation that a new user may not have. |
| A watchdog that waits for its parent | It races with an agent that is starting a guest while the kernel kills it. |
| A watchdog that waits for the parent and all daemons | Chosen. |

The watchdog reads a pipe. The parent holds the write end, and every daemon has it as its standard output. Daemons die by
the parent-death signal, so the end of the pipe means that nothing can start a guest any more. The cost is one rule: a
guest must not inherit its agent's standard output.

The parent-death signal follows the parent *thread*, so one locked thread starts every node. The same thread sets its own
CPU affinity before each fork, which gives a store node its CPU set from the first instruction.

## Ports

Binding port 0 and closing it gives an ephemeral port, which any outgoing connection may take while a killed node is down.
Nodes get ports below the ephemeral range instead. Probing alone would still let two clusters that start together pick the
same ones, so each block of 16 ports is locked by an abstract Unix socket. Unlike a lock file it needs no shared writable
directory, and the kernel frees it.
