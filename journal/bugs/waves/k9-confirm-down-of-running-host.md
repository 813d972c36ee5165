# `host confirm-down` accepted a host that still wrote to the store

**Found by** the list of admitted faults (a model). A host that was cut off only from the controllers could be confirmed down, and two boots of its VMs then executed.

**Cause.** The leader knew only its own connection to the host.

**Fix.** The leader first asks up to 16 store nodes of the host's disks, and 1,024 others since restored records may lack its VMs, when they last had a request from it. One that is later than the command refuses it. An idle disk repeats its fence every 5 s, so 6.5 s of silence, or no connection, passes.
A list of hosts in every heartbeat was rejected for its size, and a fixed window without the wait because it would refuse a host that has just lost its power.

**Cost.** The command takes one store tick longer, and up to 7.5 s while a connection is open and silent or a store node does not answer. Store nodes of 0.4.0 are not asked.

**Not fixed.** A host whose agent is dead, or that reaches no store node either, [cannot be told](frozen-host-is-confirmed-down.md) from a dead one. That needs a lease which stops guests, and no timeout may. The check is also skipped while another process with the host's certificate is being refused.

**Test.** `TestWronglyConfirmedHostIsFencedAndStopsItsVM`, which now needs a complete partition for its false confirmation. `TestHostWithoutRecordedVMsIsNotConfirmedDownWhileItWrites`.
