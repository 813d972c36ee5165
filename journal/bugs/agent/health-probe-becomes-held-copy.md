# An agent's restart in a health probe left its host unsafe for good

**Found by** a tester (a model) of the core, in an audit run. Every later drain waited for "the unknown VM 0000000000000000", and the advised stop timed out.

**Cause.** A probe's directory has an assignment and no record, which the next agent took for a VM whose record was deleted. It held that copy.

**Fix.** A probe's directory is always an orphan.

**Test.** `TestHealthProbeOfAnEarlierAgentIsAnOrphan`.
