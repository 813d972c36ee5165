# A machine with two agents was reported safe

**Found by** the design review (a model), from a comment that excused the rule for test clusters. With two connected agents of one machine id,
a drain reported one of them safe to reboot while the other ran a VM, and counted none of that machine's store nodes or controllers.
A settings template with one `machine-id` for a whole fleet would thus have turned off the quorum check without a message.

**Cause.** Local clusters once ran all nodes under one id, so the controller ignored an id that several agents shared. They have since got an id per node, but the exception stayed.

**Fix.** A host is not safe while another agent is connected from its machine, and its drain says that it needs an operator.

**Cost.** Agents that are started by hand on one machine each need their own `--machine-id` to finish a drain. The test of the installation page was the only such case in the repository.
It passed once with an id per machine, in twice the time, and now gives each node its own.

**Test.** `TestMachineWithASecondAgentIsNotSafe` in `internal/controller/core/machine`.
