# The viewer role and the audit log

Monitoring needed an operator's certificate, which can export any disk, and nothing recorded who had done what.

One function classifies a call as a read. Viewers may make only those, the audit log has all others, and a leader without a witness answers only the methods that are always reads. A new method is a change unless its name says otherwise. Answers to viewers and logged requests lose every field of bytes, so a new token or console field is hidden without an annotation.

| Place for the log | Why or why not |
|---|---|
| etcd, in the call's transaction | Exact, but a restore rolls it back, refused calls would cost writes, and it needs a bound. |
| A file with a sync for each call | A full or slow disk would stop the API, and controllers with an external etcd have no directory. |
| **The controller's log** | Chosen. It is already collected and rotated. A crash loses the lines of open calls, and a blocked log drops lines and counts them. |
