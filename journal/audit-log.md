# The audit log

**Problem.** Nothing recorded which operator had drained a host or deleted a disk.

| Option | Why not, or why |
|---|---|
| Log lines only | A daemon drops lines when its log blocks, and they are spread over the controllers. They remain as a second copy. |
| Own etcd writes before and after each call | Two more sequential transactions per call. |
| **Records in the leader's batches** | The entry precedes the call's effects in commit order, with no added wait, and is in every backup. Followers do not cache it. |

Only the last was built. An interceptor audits every method that is not named as a read, so a new one is covered by default. A call is bound to the term that saved its
entry; otherwise a controller that lost and regained the leadership could run it with no entry. Polling claims and console keys would have
evicted everything else, so only a claim that returns hosts is kept, and one console entry per operator and VM in ten minutes.

Its cost at the fleet's size was not measured by itself.
