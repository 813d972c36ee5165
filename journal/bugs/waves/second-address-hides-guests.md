# A host with several addresses was confirmed down while its guests ran

**Found by** a model tester of the [check for guests without an agent](frozen-host-is-confirmed-down.md). The agent listened on all addresses, advertised one that was not the source of its route to the leader, and was killed.

**Cause.** The launcher's answer had the route's source address, so the leader's connected socket discarded it.

**Fix.** The answer has the query's destination as its source. Accepting any source at the leader was rejected, because a stateful firewall drops such an answer too.

**Cost.** None.

**Test.** `TestAnswerComesFromTheQueriedAddress`.
