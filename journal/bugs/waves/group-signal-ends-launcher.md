# Ctrl-C or a closed terminal ended the launcher, which hid the guests

**Found by** a model tester of the [check for guests without an agent](frozen-host-is-confirmed-down.md). After SIGINT or SIGHUP to the agent's process group, and the agent's end, `host confirm-down` passed while the guests ran. The units were not affected.

**Cause.** The launcher was in the agent's process group, and the guests were not.

**Fix.** It leads its own group. A session of its own was rejected, because it would leave the agent's autogroup and lose CPU weight.

**Cost.** None.

**Test.** `TestHelperLeadsAProcessGroup`.
