# A host can forge evidence of a rollback (open)

**Problem.** A store node takes a new incarnation when a host remembers a position that its disk cannot have had. The position is not authenticated, and the check precedes the fence, so any host that ever had a grant for one segment can make the node rebuild all its segments. On two members at once, the segments that they share never vote again. This follows from reading `witness.checkEvidence`; it was not run.

**Options, none built.**

- Ignoring hosts' evidence removes the only witness of the last acknowledged writes, and so trades availability against a hostile host for lost writes after an honest fault.
- Checking the fence first stops deposed hosts only.
- A MAC on each position, with a key made at the start of the incarnation, which a rolled-back copy also has. This closes the hole. It changes the store protocol and the client's saved state, and costs one MAC per commit.

Until then, docs/security.md states that nodes are trusted not to lie.
