# A machine with two agents was reported safe

**Found by** the design review (a model), from a comment that excused the rule for test clusters. With two connected agents of one machine id,
a drain reported one of them safe to reboot while the other ran a VM, and counted none of that machine's store nodes or controllers.
A settings template with one `machine-id` for a whole fleet thus turned off the quorum check without a message.

**Cause.** Hosts may be processes of one machine, so the controller ignored an id that several connected agents share.

**A fix that was reverted.** Commit 7fac3469 made a host unsafe while another agent was connected from its machine, and the repository's tests passed with it.
But agents that are started by hand on one machine, without `--machine-id`, then never finish a drain, as they did in every release. Earlier regression scripts do that, and failed.
Blocking only an id that was set explicitly needs a new field in a node's origin, and was not built.

**Fix.** A model tester then lost a VM that way, and the scripts had got an id per agent, so that commit is restored. It had two gaps: guests outlive their agent, so a disconnected second agent with VMs also blocks, and one that returns to a machine with a permit gets no VM.

**Cost.** Agents that are started by hand on one machine each need their own `--machine-id` to finish a drain. The drain says so and exits.

**Tests.** `TestMachineWithASecondAgentIsNotSafe`, `TestSecondAgentThatReturnsToASafeMachineGetsNoVM`.
