# Records that were rolled back with their witnesses stayed open

**Found by** the authors of the witnessed records, as three known limits: a rollback together with every witness (K12), a return to records whose witnesses a confirmation has replaced (K13), and a forgotten promise after either (K20).

**Cause.** Only a witness could close the records. Any other store node with later writes was refused, and the leader went on. A node of a later generation also looked like one of another cluster, which must close nothing.

**Fix.** Any store node that has seen later writes closes the records, or keeps them from opening. A generation's id inherits the upper half of its parent's, so a later generation is told from another cluster without a new field. The confirmation that follows marks the records as restored, which also covers forgotten promises.

**Cost.** A store node that lies can close the records until it is revoked, as a witness already could. A generation that 0.4.0 has confirmed shares no bits with its parent.

**No fix exists** for the time before such a node connects, or if none exists. The leader's inputs are then exactly those of an ordinary restart with that node down, or of a new cluster if the records have no witnesses. To wait for every store node would stop the API at each restart beside one dead machine.
Hosts close nothing, since they are not trusted with the cluster's availability. One with later writes obeys no command.

**Test.** `TestAnyStoreNodeWithLaterWritesClosesTheRecords`.
