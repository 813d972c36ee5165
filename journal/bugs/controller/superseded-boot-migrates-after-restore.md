# A superseded boot was migrated after a restore

**Found by** the simulation, at seed 7710037000 of release 1396873. A host was wrongly confirmed down, the VM booted elsewhere, and the records were restored. The old boot became the owner and was migrated. With the highest grant, its old write landed after the new boot's reads.

**Cause.** A migration took the next number after any that a host had reported, without asking who held those.

**Fix.** A migration needs the survey of this term, like any grant. A fence, a copy or a stop above the owner's grant raises `stopped_grant_number`, and the leader stops that copy.

**What failed.** A false confirmation still lets two boots execute until the old one reaches a replica or a controller. Only a lease could prevent that, and safety would then depend on clocks.

**Test.** `TestSupersededBootIsNotMigratedAfterARestore` has the same history without a seed.
