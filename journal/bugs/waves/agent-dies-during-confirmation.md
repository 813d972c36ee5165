# A host whose agent died during `host confirm-down` was confirmed while its guests ran

**Found by** a model tester of the [check for guests without an agent](frozen-host-is-confirmed-down.md), by reading, and then shown by killing a frozen agent during the command.

**Cause.** The launcher listens only after the agent's exit. The leader's query was refused before that, and its handshake was reset after it, so neither check failed.

**Fix.** The leader repeats a refused query twice, and queries again after any connection that the host has accepted. A launcher that listens from its start was rejected: one without children would take the queries of an earlier one that has some.

**Cost.** A confirmation takes 0.6 s longer if the address refuses UDP, and up to 1.5 s more if another program has it. A launcher that needs over 0.6 s to listen is still missed.

**Test.** `TestHostWhoseFrozenAgentDiesDuringTheCheckIsNotConfirmedDown`.
