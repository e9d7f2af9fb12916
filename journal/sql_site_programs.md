# SQL values, rows and the programs that run at a site

## Problem

A booking runs about eight point statements at the rows' sites, on the thread that owns the lock
table, so each may cost 1 to 2 µs. The full-size load inserts 320 million rows, and the data check
sums 30 million rows a site within one transaction. Results must equal PostgreSQL's.

## Decisions

Only the chosen side of each was built; the reasons are estimates unless they give a measurement.

- **A program names its table by id and version.** Embedding the descriptor would add several hundred
  bytes to every operation. The site reads the descriptor once and caches the decoded program by its
  bytes. Versions are random, because a counter would repeat after an aborted DDL and revive a cached
  descriptor that never committed.
- **The gateway computes the keys.** It needs them anyway to route and to declare locks. The site gets
  key spans, so key lists, ranges and join look-ups are one mechanism.
- **Key columns are not repeated in the row**, except numeric, double and interval, whose keys lose
  detail (1.0 and 1.00). Values carry a tag, so a reservation changes a counter without a schema.
- **numeric is a 64-bit coefficient that widens to Boost's `cpp_int`.** A fixed 128 bits cannot hold
  `(1/3.0) * (1/3.0)`, which has 40 digits under PostgreSQL's scale rules.
- **char(n) is stored without padding** and padded on output, so comparison, keys and grouping need no
  type. LIKE and concat() pad it again.
- **Session values travel as an `Environment`**, not as numbered parameters: a stored default such as
  `now()` cannot refer to a statement's parameters. It includes the random state, because an operation
  that lacked a lock runs again and must generate the same keys.
- **A bulk insert scans its locked range for the first existing key**, then needs no point read while
  keys ascend below it. For a series the gateway guesses the range from the two ends; a wrong guess
  costs a second run, never a wrong answer.
- **A backfill finds its chunk's end without a lock** (`find_split_key`). The first version scanned
  the remainder with a limit, which share-locked the whole rest of the table for every chunk.

## Measurements

All on a shared 32-core machine at a load average of 25 to 45, so single runs vary by up to 50%.

`build/executor_benchmark`, CPU ns a row including the gateway's `build_operation` and an in-memory
B-tree, five alternating runs, minimum to maximum:

| | First version | Operands evaluated in place |
|---|---|---|
| INSERT from generate_series | 595-912 | 476-693 |
| sum(a - b) | 60-121 | 54-102 |
| UPDATE by key | 1,452-1,909 | 1,295-1,768 |
| UPDATE as a reservation (gateway only) | 339-454 | 299-448 |
| INSERT of one row | 701-1,123 | 751-1,067 |

The first evaluator assigned each operand into a `std::variant`, whose move assignment was 4.5% of a
load. That commit also stopped copying constant columns for each row; the two were not timed apart.

**The largest gain was in the build.** A profile of a real load showed `std::string::size` and
`_M_data` as functions of their own. A few command-line sources were compiled with `-O0` to save build
time, and the linker chose their copies of shared templates for the whole server. Loading 5 million
`slots` rows into one node, three alternating runs:

| | With `-O0` objects | Without |
|---|---|---|
| Node CPU, ns a row | 2,216, 2,212, 2,222 | 1,662, 1,748, 1,630 |
| Wall time, ns a row | 1,603, 1,613, 1,526 | 1,320, 1,328, 1,256 |
| sum(), node CPU, ns a row | 399, 385, 346 | 410, 401, 417 |

sum() did not gain: most of it is RocksDB's iterator. Over 30 million rows it took 1.5 to 1.8 s.

Not optimized, because the site must run them twice to learn their locks: CREATE INDEX (7.5 µs a row)
and a series into a table without a primary key (5 µs a row, against 1.2 with one). One run each.

## Comparison with PostgreSQL

The first run of about 6,100 expressions differed in six: the SQLSTATE of an interval field overflow
(22015), the result type of `nullif(date, timestamp)`, and `INTERVAL '2' DAY`. Mutated statements later
found that `interval '2027-01-31'` was accepted. Reading the code found that `concat` and `greatest`
expanded to a chain as deep as their argument count, on top of the nesting limit; they are now
balanced trees.
