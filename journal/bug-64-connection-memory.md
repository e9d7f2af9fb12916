# BUG-64: the memory of a node's connections had no limit

**Found by** an independent tester (a model).

**How it showed.** A node admits 5,000 connections, and passed 5 GB with 113 that left a result of 40 MB unread, 156 whose last message had 30 MB, 157 with an unfinished
message of that size, or 45 with three prepared statements of 200 KB.

**Cause.** `ClientStream`'s buffers and the unnamed statement belonged to no budget, and named statements had 1 GiB for each connection. Reading found more of the kind:
portals' parameters, `COPY`'s buffers, notices, the replies to many Describe messages, small pages with much padding, and cached plans of short texts over large views.

**Fix.** All of these but the statement cache, which now counts its plans' bytes, count toward one budget of the node; `docs/clients.md` has the rules.

| Choice | Rejected alternative |
|---|---|
| A large message is reserved from its header, or discarded with 53200 | Waiting: unfinished messages never release their memory. Reserving as bytes arrive: partial messages deadlock |
| Statements are measured by the allocator, once for all connections that share them | The estimate of 100 bytes for each byte of text: it misses views, and counts a pool's statements many times |
| Unread output goes to a temporary file, one for each SQL thread | An error: the result may belong to a committed transaction. A file for each connection: it needs a descriptor |

**Open.** The first trigger's test passed twice on a busy machine, and then failed in five runs. The cause is not traced. A lead: the results of
rounds in flight belong to no budget until they are delivered. Four of those runs also had a limit on the file, beyond which a result was checked before
its commit; that was removed. So only the disk's reserve limits the file, and unread results can take the temporary space of sorts.

**Cost.** Large requests get 53200 while connections hold about 1.1 GiB. No holder is ended automatically: an administrator does that. Each connection
can still have a few MiB outside the budget, such as its settings and socket buffers. Throughput was not measured.

**Tests.** `tests/regression/test_connection_memory.py`. Its case `after_write` is expected to fail at times.
