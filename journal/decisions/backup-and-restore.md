# Backup and restore of the controllers

**Problem.** The design allows for an etcd that was restored from a backup, but the embedded member has no client port, so `etcdctl snapshot` could not reach it and no procedure existed.

**Options.** Only the last was built, so there are no comparative numbers.

- A physical snapshot. Its restore rewrites each member's Raft state offline with `etcdutl`, which is another dependency and needs the member list again. It does not cover an external etcd.
- An import call on the running leader. The core would have to be empty and stay empty during the import, but nodes connect at once and create records.
- A logical export at one revision, and a restore before the election. Chosen: one code path for one member, several, and an external etcd.

**Several controllers restore at once.** Each transaction compares that the leader key is absent and that a digest key names this file. The last one writes the leader key, so a slow controller's remaining batches fail instead of overwriting newer records, and a restart with the flag still set does nothing. During the restore a key of an unknown kind sits among the records. A controller that was started without the file exits on it, instead of leading with half of the records.

**The file** is a gzip stream, whose checksum and length detect corruption and truncation. It is decoded completely before the first write.

`TestDeploymentPage` restores three controllers from a backup that precedes a migration, and then migrates that VM again.
