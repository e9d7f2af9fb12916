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

**Results that are not paged.** Clients that sent a write and a read of 40 MB still took a node past 3.5 GB. Heap profiles showed 1.2 GB of unread results, 0.9 to 1.3 GB in
32 concurrent scans, and up to 0.6 GB in the log: each within its own limit. Reading and further tests then found results that had no limit.

| Holder | Fix |
|---|---|
| Unread results took the connections' whole budget | Above 8 MiB they go to the file once a quarter is used. If the file fails, they stay in memory as before |
| A committed statement kept its round's results while it waited for its client: 3.3 GB with 45 clients at two sites | Those results count toward the statements' budget, and it does not wait once a quarter of that is used |
| A round kept its results while it waited for a lock, for capacity or for another site | `WaitingResults`: 1 GiB for each leader, and 40001 beyond it. Delaying new scans instead would let one user's lock wait stop all of them |
| Results queued for serialization, or for a stalled SQL thread of the leader (from reading; no test) | They keep their worker's slot, and count as the node's backlog |

With 200 such clients on an overloaded machine, the peak was 3,917 MiB in one run before these fixes, and 3,049 MiB in one after them. With only the first and third, four runs
of 150 or 200 clients had 2,809 to 2,983 MiB, and once 4,180 MiB, without a profile.

**Replies.** Results that waited for the log, or for a follower's stalled SQL threads, got [their limit](unlimited-queued-replies.md) later.

**Open.** Only the disk's reserve limits the file, so unread results can take the temporary space of sorts.

**Cost.** Large requests get 53200 while connections hold about 1.1 GiB. No holder is ended automatically: an administrator does that. Each connection
can still have a few MiB outside the budget, such as its settings and socket buffers. Throughput was not measured.

**Tests.** `tests/cluster/limits/test_connection_memory.py`.
