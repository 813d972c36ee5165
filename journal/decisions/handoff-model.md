# The model of the handoff, and the hole that it found

**Problem.** The rules of the handoff and the cold start had only been reviewed. The search has to fit in CI.

**Choices.** Messages are a set that only grows, one bit per kind and attempt, which gives loss, duplication and
reordering without channel states. But such a network never needs a retransmission, so it cannot show that a paused VM
recovers. Liveness is therefore an assertion: from every state, clear the set and run the real retry logic for three
rounds. A search for cycles under fairness was not tried. Rollback is one bit per copy, "nobody has run since this
memory was captured", in place of a step counter.

| Hosts | Grants after the first | States | Search time |
|---|---|---|---|
| 3 | 2 | 355,306 | 1.4 s |
| 2 | 3 | 2.7 million | 15 s |
| 3 | 3 | 39 million | 234 s, so it is behind `--large` |

**The hole.** The design relies on the controller's compare-and-swap to block handoffs during a cold start. The model
does not assume that, since a deposed leader or a restored etcd can continue an old cold start. It then fails:

1. A runs the VM. Cold start 2 on C registers its grant, learns that A might run the VM, and waits.
2. Attempt 3 moves the VM from A to B.
3. `RevokeGrants(2)` reaches A, which has no copy and gives a binding answer.
4. `StartCopy(2, cleared: A)` boots on C from its old list of hosts, while B runs.

It needs three hosts: with two, that search finds nothing. Having A refuse because it has seen grant 3 is not enough, since
A can lose power and forget. The fix is that C registers again after each list of cleared hosts and boots only on that
answer: either a later grant is registered by then and the registration fails, or every host that could be the source
of one has already given up its copy. `REGISTER_ONCE` keeps the old behaviour as a variant that must fail.

**A wrong guess.** Every variant was expected to violate safety first. `INFER_COMMIT` first left a source paused for
good instead, so the safety variants are searched without the liveness assertion, and the script checks which
assertion failed.
