# A dropped election kept a segment from being rebalanced

**Found by** the simulation, in 2 of 50,000 seeds: no rebalance started within seven minutes.

**Cause.** Only a shared group is rebalanced, and a group with an entry in `unsignedBallots` was never shared. An election whose proposal no voter had accepted left one until the next version or term.

**Fix.** Sharing forgets those ballots. It already requires that no voter has an acceptance, and one that arrives later is adopted like that of another leader. Both seeds pass. No smaller test reaches that state.
