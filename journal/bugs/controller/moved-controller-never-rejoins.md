# A controller that moved with its data never rejoined after 1,000 writes

**Found by** a tester (a model) of the controllers' fixes. It logged that no quorum answered.

**Cause.** It stored its new address only once it had caught up, and etcd sent the copy of the database to the old one.

**Fix.** The other members store the address of `--etcd-cluster` once that member answers there, and no longer at the stored one.

**Test.** `TestControllerMovesToAnotherAddress/with_its_data`.
