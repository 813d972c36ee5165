# A refused agent turned off the checks of `host confirm-down`

**Found by** a model tester of the operator's tools. An agent started with an empty runtime directory, and the leader refused it because a guest of its earlier boot still ran. `host confirm-down` then succeeded, and `vm start` booted a second copy.

**Cause.** The [checks](frozen-host-is-confirmed-down.md) were skipped beside any refused process with the host's certificate, since that process could be the one that answers.

**Fix.** A refused process without a VM sends no requests and has no launcher that answers, so the leader now asks the store nodes and the launcher. It still does not try the agent's port, which that process may have. Beside a refused process with a VM, the command only admits that process, as before.

**Cost.** The confirmation of a replaced machine takes as long as any other: up to 1.5 s, and 7.5 s just after the old machine's last request.

**Tests.** `TestAgentIsRefusedWhileGuestsOfItsDeletedRuntimeDirectoryRun` and `TestHostWithoutRecordedVMsIsNotConfirmedDownWhileItWrites`.
