# A console command that timed out reported success for unsent input

**Found by** a tester (a model) of the clients. While the agent was down, `vm console --interactive --timeout 3s` with redirected input exited with 0, and the guest never got the input.

**Cause.** The command took every timeout or signal for the normal end of an interactive console.

**Fix.** With redirected input it fails, unless the guest has accepted all that has arrived. A first fix also required the end of the input, so a script that kept its pipe open failed, as a second tester (a model) found.

**Test.** `TestCanceledConsoleFailsOnlyWithUnsentInput`.
