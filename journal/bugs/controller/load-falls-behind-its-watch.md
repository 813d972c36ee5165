# Under writes, a controller's load still outlasted etcd's compaction

**Found by** a tester (a model) of the fixes for large fleets. An external etcd had 150,000 records and kept 8 s of revisions, and a follower's link to it carried 400 kB/s. The follower logged `required revision has been compacted` after 21 s and began again, although the leader only renewed its term.

**Cause.** Before each page the load took the events that its watch offered at that instant. etcd's client offers one revision at a time through an unbuffered channel, so that was about four revisions per page, however many were buffered. An idle leader makes three per second, and a busy one hundreds. The test of the watch had a single revision.

**Fix.** Before each page the load follows the watch up to the revision that etcd had when it answered the previous page. The same follower now loads once, in 42 s.

**Cost.** A silent watch delays each page by 50 ms.

**Test.** `TestLoadFollowsEveryRevisionBeforeThePreviousPage`, which saw about 60 of 300 revisions before.
