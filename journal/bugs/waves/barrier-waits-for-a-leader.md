# A handoff at a barrier waits for a leader

**Found by** a reading of the docs (by a model), which promised that every started handoff finishes without the controllers.

**Not changed.** Only the leader knows that all attempts of a synchronized drain are prepared. A source that paused on a timeout would break the simultaneous pause that the operator asked for, and its guest runs while it waits. The VM of a dead source waits for `host confirm-down` because no timeout tells a dead host from one that is cut off. [Guarantees](../../../docs/guarantees.md) states both waits.
