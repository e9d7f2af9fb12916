# One meter for memory and work

**Problem.** Each function and operator estimated its own work, and only operators counted memory. Six kinds of statement
exhausted a node, two ignored a cancel, and one blocked the replica thread. Each had a missing or wrong estimate.

| Option | Verdict |
|---|---|
| More estimates | The next function lacks one again |
| Count bytes in `Value`'s constructors and destructor | Exact and deterministic, but misses encoded rows, aggregate states and libraries, and slows every move. Not built |
| Replace `operator new`, and throw from it | Abseil's tables and RocksDB are not exception-safe. Not built |
| **jemalloc's counters for each thread, read at checkpoints** | Allocation costs nothing more, and C libraries count. Errors come only from SQL code, which expects them |

Work is the same: estimates stay, for the simulation, and the thread's CPU time corrects them once a millisecond. Wall time
alone would send point operations to workers whenever the machine is overloaded.

A thread's net allocation is not quite a statement's. The block cache and the row cache are excluded. Pages and operations
that cross to the gateway's thread are subtracted, or an export would seem to grow without end.

**A plain limit failed statements that each fit.** Of 16 concurrent inserts of 48 MB, 11 got 53200 under a limit of 1 GiB. With
one statement growing at a time beyond 512 MiB, 3 did, because the waiting ones already hold their first large value. With a
limit of 1.5 GiB too, none did.

**Workers.** More threads only move the limit from 8 reports to another number. Each task now has a thread, and 8 of them a
slot, which long tasks pass on every 20 ms. Fibers would have had to move RocksDB's iterators between threads.

**Cursors** have their own budget, because a client can hold them for ever. Small first pages would have let more of them fit,
but would cost a result of 4 MiB four round trips instead of one. Pages shrink with the number of suspended cursors instead.

## What other inputs found

A sweep made 1,288 calls of built-in functions with arguments of 4 to 8 MB or a million elements, and a timeout of 400 ms.
None used over 1.2 s of CPU time or 1 GB. It skipped functions with polymorphic or floating-point parameters.

The wrong guess was that all evaluation runs on an execution's fiber. These ran on the gateway's thread, without a meter. The
figures are another session's longest wait, in one run each, on an overloaded machine.

| Input | Before | After |
|---|---|---|
| A quadratic expression as the key of a point `UPDATE` | Over 6 s | 0.0 s |
| A literal array of 2 million `1e1999` | Over 6 s | 0.1 s |
| A `jsonb` parameter of 30 MB | 1.3 s | 0.1 s |
| 1,000 columns of `char(10000000)` | Over 2.5 GB | 363 MB, and an error |
| 240,000 conditions with `OR` | 1.3 s | 2.0 s: parsing and rewriting have no checkpoints. **Not fixed** |
