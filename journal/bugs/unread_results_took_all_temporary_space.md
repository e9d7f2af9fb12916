# K-16: unread results could take all temporary disk space

**Found by** a review of the project's records.

**How it showed.** Only by reading. A client holds unread results without a time limit. They could grow until only the disk's reserve was left, and every query that spilled then got 53100.

**Fix.** The files of unread results must leave their own size free, so queries keep at least half of the space.

**Rejected.** Punching holes for the blocks that were read: ext4 can write the range's dirty pages first, on the gateway's thread. Such blocks are reused, and a file ends with its last result.

**What remains of K-16.** Users have no quotas. One can still hold the schema lock for 25 s at a time, against changes of no higher [precedence](bug-146-open-alter-user.md), or occupy a worker with a parse of 2 s.

**Cost.** On a nearly full disk, a connection that does not read ends earlier.

**Test.** `UnreadResultsLeaveHalfToQueries` in `tests/unit/node/query_resources_test.cc`.
