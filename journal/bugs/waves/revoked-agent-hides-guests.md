# A revoked agent was confirmed down while it ran

**Found by** a model tester of the fixes of `host confirm-down`, from an earlier tester's lead. After `pki revoke host`, the agent and its guests kept running. `host confirm-down` succeeded, `vm start` booted a second copy, and nothing could tell the first to stop.

**Cause.** Each of the [checks](frozen-host-is-confirmed-down.md) missed it. The store nodes had closed its links, and a launcher answers only after its agent's exit. The handoff port was skipped [beside a refused process](refused-agent-hides-guests.md), and the revocation made the leader's dial fail as for an absent agent.

**Fix.** The leader dials the handoff port also beside a refused process without VMs of another boot, and refuses the confirmation if the host's revoked certificate answers.

**Cost.** A revoked host must be powered off or cut off before its confirmation, as any other. Beside a refused process, the confirmation takes up to 2 s longer if nothing answers at the recorded address.

**Test.** `TestRevokedAgentIsNotConfirmedDown`.
