# The SQL executor

`docs/executor.md` describes the result. Unless a figure says otherwise, it is one run on a 32-core machine that other work
kept at a load of 30 to 50.

## The problem

Plan steps were closures over whole results, on the gateway's event loop. A sort ignored `statement_timeout` and stalled the
thread's other clients, twenty joins took 5.7 GB, `COPY TO` failed at 3 million rows, and a join took a round for each table.
Subqueries and calls ran before their statement, whether or not PostgreSQL would have evaluated them.

## Options for the operators

Only the last was built, so the others have reasons but no numbers.

| Option | Why not |
|---|---|
| Pull, in batches, as coroutines | A subquery inside `CASE` must be able to wait for a round, so the whole expression evaluator would become a coroutine, or subqueries would become operators with masks. A batch also evaluates rows that `LIMIT` never asks for, which is visible with a writing function. The store visits rows by callback, so each batch would seek again. |
| Vectorized columns | Values are variants and functions take one row, so a column batch would gain nothing without rewriting every function. |
| A thread for each long statement | Simple, but the simulation could not run it, and a cursor would hold a thread. |
| **Push, a row at a time, on a fiber** | Chosen. Operators are plain recursive code, the same at a site, where no fiber is needed. The fiber gives waiting, yielding, moving to a worker and cursors with one mechanism. Rows are grouped only where that saves something: pages, chunks of keys, and probes. |

A frame with one slot for each column id removed all renumbering from the rewrites, and all copying between operators. Its price is
one rule: an operator that replays buffered rows inside its input's consumer must restore the current row.

For correlated reads of other sites, a fiber for each outer row was rejected: each stack is two mappings, so 32 queries of 1,000 rows
would reach `vm.max_map_count`. Probing evaluates a row up to three times and throws one exception, but holds no stack.

## Pages without state at the site

A cursor at the site would need its own lifetime, failover and memory rules. Instead a fragment is a pipeline over one first scan,
and resumes at a key. Partial groups and the first N rows are flushed at the end of each page, and the gateway merges them again.

- The cost is that a hash table of another table is built again for each page. So a fragment that is expected to return over
  2 million rows is not sent, and the gateway joins.
- A round cannot know in advance whether a read will need a second page. A later write that joins the round turns paging off.
- The site and the gateway take turns: the next page is not requested while this one is processed. Overlapping them could nearly
  halve a long export, but the scheduler runs one task at a time.

## 40 million rows at one site

One node with the default settings. `bookings` has 40 million rows of five columns, with a random one of 6 million customers each.
Each statement runs in `READ ONLY DEFERRABLE` through `psql`, and the peak is the node's `VmHWM`, reset before each.

| Statement | First version | With the changes below | Peak, MiB |
|---|---|---|---|
| `count(*)` | 1.4 s | 1.5 s | 165 |
| `COPY bookings TO` | 32 s | 25 s | 251 |
| The same, sorted by customer and price | 63 s | 63 s | 426 |
| `GROUP BY customer` | 114 s | 54 s | 453 |
| An aggregate of the join to `customers` | 245 s | 70 s | 503 |
| `COPY` of that join | 138 s | 120 s | 1,438 |

- **Encoded result rows** (`RowPage`) are the gain of `COPY`. Before, a page became rows of values, was copied into the result, and
  was then formatted. With `set_string()`, which reuses a string's memory, the CPU of a read of 100,000 rows fell from 54 to 38 ms.
  The two were not measured apart.
- **Not hashing** when nearly every row is a new group is the gain of `GROUP BY`. I expected partial groups always to help. With
  6 million groups a page's table reduced nothing, and its parallel attempt was thrown away for every page.
- **A trial hash table that may spill** is the gain of the join. At first a trial gave up when its memory was refused, so a right
  input of 6 million rows was searched 40 million times, at 6 µs each.
- The last row is still a join by key at the site, whose reads fill the store's caches.

That table tried to hash at each eightfold of the left rows, up to 8 right rows for each. A join of two tables of 3 million rows then
just missed one attempt, searched 2 million keys, and took 8 to 24 s. It now tries at each fourfold, up to 16 rows.

A list of 15,000 row keys runs in linear time, but takes 100 to 170 ms, nearly half of it in the parser's protocol buffers. Caching
larger statements did not help, because the list also exceeds the normalizer's limit of literals.

## Client paths

One run of `tools/benchmark_paths --runs 1 --seconds 2` on an otherwise idle 32-core machine, as a ratio to PostgreSQL. The figures of
0.2.0 are those that it published, from another day.

| Case | One client: 0.2.0, now | Many clients: 0.2.0, now |
|---|---|---|
| `range_read_100000` | 0.44, 0.65 | 0.41, 0.85 |
| `index_range_10000` | 0.46, 0.90 | 0.38, 0.50 |
| `copy_to_500000` | 0.53, 0.72 | 0.37, 0.74 |
| `copy_to_100` | 0.30, 0.38 | 0.54, 0.72 |
| `group_by_1000000` | 1.25, 0.86 | 1.14, 0.89 |
| `group_by_100` | 0.26, 0.37 | 0.42, 0.39 |
| `point_read` | 0.24, 0.27 | 0.29, 0.22 |
| `range_read_10` | 0.23, 0.25 | 0.29, 0.27 |
| `first_10_from_key` | 0.18, 0.21 | 0.23, 0.26 |
| `index_lookup_10` | 0.16, 0.23 | 0.20, 0.33 |

The target was 0.5 with one client and 0.7 with many. Short reads miss both, and the executor is not the reason.

- **One client: a limit of the design.** PostgreSQL answers a point read in 81 µs, with two wake-ups of a thread: the server and the
  client. A read here needs six, because the leader must confirm its leadership: the SQL thread, the replica thread, a follower, the
  replica thread, the SQL thread and the client. PostgreSQL's time less its 40 µs of CPU puts a wake-up at about 20 µs, so six cost
  120 µs before any work, and with PostgreSQL's 40 µs of work the ratio would be 0.5 at best. We take 297 µs. A scan adds two more for
  its worker. Only a leader lease, which would make safety depend on clocks, removes the follower.
- **Many clients: one thread.** At 64,000 point reads a second the replica thread is 85% busy, and the five SQL threads 46% each. That
  is 13 µs a read: a third in the kernel, mostly to wake other threads, and much of the rest in RocksDB. 0.7 of PostgreSQL's 265,000
  allows 5.4 µs. This is no limit of the hardware. The fix is to run a home read on its SQL thread, against a pinned snapshot, and to
  leave the replica thread one timestamp for each batch of reads. It was not built.
- `index_range_10000` with 8 clients spends 13% of its time on the mutex of the row cache.
- `group_by_1000000` takes less CPU than in 0.2.0 (369 against 434 ms), but PostgreSQL was faster on this machine.

## Bookings

`tools/benchmark --rows-per-site 2000000 --warmup 8 --seconds 12`, alternately, on the idle machine. The new build also has every
other change made until then, snapshots and priorities among them.

| Build | Commits/s | Server CPU for a booking, µs |
|---|---|---|
| 0.2.0 | 16,657; 16,324; 16,519 | 493; 552; 514 |
| New | 16,805; 16,535; 16,328 | 473; 525; 563 |

The difference is within the noise, and 500 µs is not met. A write without `RETURNING` still builds its operations with no frame
and no fiber, so the executor neither added to this path nor took from it.

## SKIP LOCKED

A run cannot see the lock table, so it claims rows and is repeated without those whose lock would wait. The claim is an operator above
the filters, joins and sort. In the scan it would lock every candidate of `ORDER BY ... LIMIT 1`. To save a run for each of the other
consumers of a queue, the first conflict also skips the rows that they have claimed.

With 16 `pgbench` clients claiming wagons at one station 100 ms away, by one `UPDATE` with a `SKIP LOCKED` subquery, one run of 8 s on
the loaded machine committed 131 claims a second, with no abort. One round trip allows 160. A join of five tables at that site took 101 ms.

## TPC-C's consistency checks, and the timeout

Eight of the conditions, on 4 warehouses (1.2 million order lines) at one node, as the median of 3 runs alternating with
PostgreSQL 15, on a machine with a load of 65: 2,142 ms in all against 1,028 ms, or 2.08 times where the target is 2.
Condition 4, a grouping of all order lines, took 1.35 times; condition 7, their join to the orders, 3.7 times (817 against
219 ms). The likely cause, not profiled, is that a join runs on one worker, while PostgreSQL runs it in parallel.

A cross join, a sort and a `DISTINCT` that cannot finish each ended 2 ms after a `statement_timeout` of 1 s.

The sanitizers' fiber annotations were first keyed on GCC's macros, which Clang 19 does not define, so they never ran.

## The cost of a value

Profiles of large queries and of PL/pgSQL loops showed calls that copied, destroyed and visited a `std::variant`. `Value` became a
tagged union whose small kinds are copied inline. Operands that are columns or constants are read without a call, `numeric` has
64-bit paths, and short hash keys are not allocated.

A million rows at one node, best of 3, on a machine with a load of 60 to 130. PostgreSQL 15 had no parallel workers. In ms:

| Query | CPU before | CPU after | Elapsed | PostgreSQL, elapsed |
|---|---|---|---|---|
| 100 groups | 300 | 240 | 87 | 135 |
| Groups by text | 590 | 420 | 185 | 207 |
| 200,000 groups | 1,260 | 1,220 | 1,013 | 488 |
| 300,000 rows to the client | 280 | 200 | 260 | 225 |
| The first 10 in order | 290 | 300 | 305 | 93 |
| Join | 1,330 | 760 | 761 | 654 |

A PL/pgSQL loop of 3 million iterations went from 440 to 270 ms, against 180. Most of what remains of a scan is RocksDB's iterator,
about 200 ns a row. With bookings by a procedure on mirrored tables (3 sites, 950 commits/s), all of `sql::` was 9.5% of the
servers' CPU and the interpreter 1.2%, so a compiler for PL/pgSQL would gain little.
