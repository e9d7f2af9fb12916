# Wrong answers: a comparison with PostgreSQL

## Method

346 new cases, each a statement or a short transaction, ran on 3 sites and on PostgreSQL 15, through the simple and the
extended protocol. After each case the comparison also read every table and the next value of a sequence, which shows
a function that ran too often or too seldom. The cases cover literals, volatile and writing functions, savepoints,
reservations, READ ONLY and sequences, with views, WITH, windows, cursors, PL/pgSQL, SKIP LOCKED, JSON and arrays.
There was one client at one site, and no fault. No case gave XX000 or a crash.

Below, `w(x)` inserts a row and returns `x`, and `t` has several rows.

## Fixed

The right values are in `tests/cluster/statements/evaluation.sql`, `sequence.sql` and `unsupported.sql`.

| Input | Result before | Cause |
|---|---|---|
| `SELECT unnest(ARRAY[gen_random_uuid()]) FROM t` | One UUID; a writing function ran once | A set-returning call without a column was the hashed input of a join |
| A correlated or `LATERAL` subquery that returns `gen_random_uuid()` | One UUID for equal outer values | Reading ahead shares equal reads |
| `INSERT INTO t (root_id) VALUES (lastval())`, with a serial column | The previous row's value | Identity values were assigned after the row was evaluated |
| `(SELECT w(1))` in `SET`, `RETURNING` or an aggregate without a row, or after `WHERE false` | It wrote | The subquery was moved before the statement. In `ON CONFLICT DO UPDATE` it now gets 0A000 |
| `WITH c AS (SELECT w(n) ...) SELECT * FROM c LIMIT 2` | It wrote for all rows; a recursive query never ended | A volatile WITH query was computed whole |
| `SELECT w(n) INTO x FROM t`, or as the body of a scalar function | It wrote for all rows | Any write made the statement run to its end |
| `SELECT sum(w(n)) FROM t GROUP BY ROLLUP (n)` | It wrote once for each grouping set | The argument was evaluated after the rows were repeated |
| `set_config()` in a block whose handler runs | The setting stayed | The block's savepoint had no settings |
| `setval()` in a routine, after an UPDATE that fails | The sequence moved | The UPDATE was only queued |
| `DECLARE c CURSOR FOR SELECT w(n) FROM t`, then one FETCH | It wrote for all rows | A query that writes runs to its end. It now gets 0A000 |

## The second comparison

The inputs were the cases left open above, hand-written variants of each, PostgreSQL's regression files, and three generators:
regular expressions (40,000), `to_char` numbers (20,000) and PL/pgSQL functions (2,500). The right values are in
`volatility.sql`, `plpgsql_values.sql`, `query.sql`, `cursor.sql` and `ddl.sql`; the generators run in CI with smaller counts.

| Kind | Cause | Now |
|---|---|---|
| `PERFORM f()` did not raise | Outputs that nothing reads were removed | A routine's statement computes them, and a query keeps calls of `VOLATILE` routines |
| A volatile subquery gave two values in one row | Its expression was copied to each use | It is evaluated once |
| Conditions below `GROUP BY`, a window or `DISTINCT ON` | Equal values can differ, as `1.0` and `1.00` do | A condition that can tell them apart stays above |
| `ALTER TABLE` with several actions | They ran in the written order | By kind, as in PostgreSQL |
| READ ONLY refused a write that was never reached | The check was on the whole statement | A routine checks at the write, so `set_config()` counts too |
| A writing function under a cursor, a row limit or `INTO` | A query that writes runs to its end | `INTO` calls it once; the others get 0A000 |
| An error in a subquery or a PL/pgSQL branch that is never reached | It was evaluated, or bound, in advance | The error is raised when execution reaches it |
| `RETURNING currval()`, `lag(w(n))`, a cursor on `nextval()` | Evaluated by page | By row |
| A `bpchar` key lost its trailing spaces | Keys have none, and the row omitted the column | The row keeps such a value |
| `clock_timestamp()` was constant | An operation must be deterministic | The gateway reads the clock; an operation carries the time at which it was sent |

Wrong guesses: PostgreSQL draws the defaults of a multi-row `VALUES` after each row's values, not in column order. It does push
a condition through a window or `DISTINCT ON` although that can change the result; Interlock gives the result without the push.

## The third comparison

The right values are in `plpgsql_state.sql`. The two trigger defects were found by reading the binder and by hand-written cases:
no generator writes triggers, and 3,000 generated functions showed no difference.

| Input | Result before | Cause |
|---|---|---|
| `NEW := ...` or `SELECT ... INTO NEW` in a trigger | **Later rows were written with a wrong value** for the statement's first literal or parameter | `OLD` and `NEW` had no variable for their null flag, so the assignment set element 0 of the frame |
| A trigger returns a record that is NULL, or `NEW` after assigning it in a DELETE | A row of NULLs was inserted; the row was not deleted | The variable's name decided, not its value |
| A field of a record that was never assigned | NULL, not 55000 | No check. It is now emitted only where some path skips the assignment, so other routines keep their steps |
| `ROW_COUNT` after `x := (SELECT ...)` | Unchanged | Only statements set it |
| `SELECT w(1) IN (a, b) FROM t` | One call for a row | PostgreSQL copies the operand for each item with a column |
| A statement that is repeated after a schema change | `set_config()` and advisory locks took effect twice | Only the repetition after a failed validation checked for them. `SessionChanges` now undoes them for both |

## The fourth comparison

It took up the cases that the third left open, and added a generator of triggers. The right values are in `unreached.sql`, `trigger.sql`,
`plpgsql_state.sql` and `test_protocol.py`.

| Input | Result before | Now |
|---|---|---|
| A cursor or a row limit on a query whose output fails at a later row | The error came with the page, even at DECLARE | A cursor has its own plan, which computes such outputs at the gateway. The error is kept behind the rows before it |
| A cursor on `nextval()`, and then a write | All its calls ran before the write | It reads its tables at DECLARE, so no write needs to complete it |
| A failing subquery in `ON CONFLICT DO UPDATE` without a conflict | Failed | The second plan passes the error as a parameter, and the site raises it if it reaches that expression |
| An unreached subquery that fails **at a site**, in any statement | Failed. The third comparison's fix caught only errors of the gateway | It runs under a savepoint if it has an expression that fails for some rows |
| `clock_timestamp()` in outputs, aggregates and assignments | One value for a site's rows | The gateway computes it for each row |
| An unassigned record in `OPEN`, a subscript, `ROW()`, a declaration or a copy | NULL | 55000 |
| A `BEFORE` trigger, or a `VOLATILE` function in a joined write, that reads the written table | **Did not see the earlier rows**, so `max(rank) + 1` repeated | The statement writes one row at a time |
| The same, with a foreign key to a later row, or one key upserted twice | With a function: 23503; no 21000 | The join that writes the rows has both checks |

The generator found four more in its first 400 sets of triggers. After the fixes, 1,200 new sets with 7,200 writes showed no difference.

| Input | Result | Cause |
|---|---|---|
| A trigger that only reads raises an error, in a write of several rows | **A hang until the deadline** | A probe was interrupted with nothing queued, and so was repeated without end |
| Two triggers, of which the second reads | The first ran for all rows before any was written | Reading ahead buffered its input |
| `NEW.x := NULL; RETURN NEW` in a DELETE | The row was not deleted | Assigning a field did not mark the record as assigned |
| A field of an empty row variable, assigned in an inlined trigger | 42804 or 42846 | Its NULL had no type |

Three of its differences were its own: PostgreSQL's `INTO NEW` renames the fields, it fires a trigger that skips a row again for each further
match of a join, and the order of an UPDATE's rows decides which error comes first.

Rejected: counting microseconds at the site for `clock_timestamp()`, which could run ahead of the real clock; and a savepoint for every subquery
that runs in advance, which would end the round of the earlier statements of each such batch.

## The fifth comparison, by a checker who wrote none of the code

It started from four reports. The right values are in `statement_end.sql`, `row_type.sql`, `unreached.sql` and `sequence_counters_test.cc`.

| Input | Result before | Cause, and the change |
|---|---|---|
| A writing `WITH` query, and then a function that handles an exception | **An orphan row was committed**, and a row had no entry for its global key | One list had the changes of all nested statements, and a rollback cleared it. Each statement now completes its own part |
| A row that refers to a later one, with a trigger, an upsert on a global key or a writing function | 23503 | Key entries and foreign keys were completed together. Entries and moved rows are now *published* first |
| `UPDATE parents SET id = id - 1` across sites, with `ON UPDATE CASCADE` | **The children of several parents ended at one** | The cascade followed the sites' order. Each key is now left before it is taken |
| Two cascades to one row, of which the first moves it to another site | **An orphan row** | The second ran while the row was at neither site |
| A write fails under a handler, while a trigger's probe sends the round | **The node crashed** | The probe swallowed the round's error, and its requests then read another round's results |
| Moving a row with a generated global key; an upsert on a row that its `WITH` query moved | 23505 | The new site reported the row again; the row was not published |
| A `BEFORE` trigger inserts a child of an earlier row; a referenced key goes from `7` to `7.00` | 23503; no cascade | A key's check did not count as a read; keys were compared by value |
| An unreached subquery or probe that overflows at a site | 22003 | A list of fallible functions can never be complete. The site now returns the error as the read's result, without a savepoint |
| `WHERE kind = 'number' AND value::integer > 0` where `kind` is NULL | 22P02 | A site evaluated its filter as one `AND` |
| A view on `f() RETURNS SETOF t`, after `ALTER TABLE t`; `t IS NULL`, or a view's whole row, in a view | **Another column's values**; the old columns | A row type had no binding |
| 1,200 rows of `VALUES` with a default that calls a session function | 54001 | Each row bound the default again |
| `interlock_advance_sequence()` within a former leader's range, which is then elected again | It would hand out skipped values (a unit test, not a cluster) | The advance wrote nothing. It now replaces the token |

A deposed leader's low serial value is harmless. Its range was committed for it alone, the new leader starts above it, and a further range
needs a commit. After a `setval()` at the new leader its values can repeat, but the transaction that shows one cannot commit in that term.

| Search | Size | Found |
|---|---|---|
| `schema_generator.py`: three related tables with any placement, and migrations, from three sites | 521,772 statements in 1,125 schemas, after the fixes of what it found | The crash, and the moved row with a generated key. Afterwards, twice the missing 21000 below. 40001 after a stale mirror or catalog was not counted |
| The scripts and earlier generators, with every partitioned table replicated, and then mirrored | Each time 10,000 queries, 3,000 statements on keys, and at least 300 functions and 300 sets of triggers | The NULL conjunct |
| Hand-written cases on keys, counters, types and privileges | 252, in 3 placements | Both cascade defects. The generator avoids what depends on the order of rows, and so missed them |
| Fuzzer `format` | 3.8 million inputs after the fix | A table whose key names a missing column read out of bounds |
| Fuzzer `mirror` | 4.5 million after the fix | A malformed batch stopped the node. The mirror is now rebuilt |
| Fuzzer `value`, now with arrays, JSON, `bytea`, patterns and templates | 3.1 million | Nothing |
| `test_damaged_inputs.py` under the sanitizers | 600 cursors, and 300 of `archive.json` | A `reader_id` such as 2^64 was converted without a check |

The fuzzers do not read a mirror's versions, whose locks are decoded on first use, nor replay a damaged page in a restore.

The earlier stress tests ran with 10 times their rows, clients or cursors (1 to 4 times for about ten of them), and 44 new inputs with them:
74 of 80 passed, at a load average near 50. No node crashed, stalled or exceeded its memory bound. The tests of disks, log readers and
booking rates were not repeated. The other six:

| Input | Result |
|---|---|
| `(site, id) IN (...)` with 150,000 keys | Scanned, and missed the deadline. It now reads the keys, in 3 s, which still fails the test's ratio to a cached plan's 9 ms |
| `DELETE` of 150,000 parents whose children have no index; `SET NULL` for half of them | Quadratic: the deadline; 13 s. The manual asks for the index |
| `= ANY (ARRAY(SELECT ...))` with 150,000 values and rows at one site | Quadratic: the deadline |
| 600 `CREATE TABLE` in one transaction, 100 ms apart; 80 aggregations of 2 million groups at once | The deadline |

## Differences that remain

The sections are those of PostgreSQL 15's manual.

| Input | Interlock | PostgreSQL | Why it stays |
|---|---|---|---|
| `WITH c AS (SELECT w(n) FROM t) SELECT * FROM c LIMIT 1`, if `c` is MATERIALIZED, joined or read twice | 0A000 | Writes for the rows read | A refusal |
| A failing condition for a row that a join, a limit or a cursor never needs | Depends on the plan | Depends on the plan: it failed on one such join that Interlock ran | 4.2.14 leaves the order of evaluation undefined, and names `WHERE` and `HAVING` |
| A `VOLATILE` function in the `WHERE` of a write | Does not see the statement's rows | Sees those that its plan has visited | As above |
| A failing expression, not volatile, in a row that `OFFSET` or `LIMIT` discards | Succeeds | Fails, with some plans | The page of SELECT says that outputs are in effect evaluated after sorting and limiting |
| `WITH c AS (UPDATE t SET n = 1) UPDATE t SET n = n` | The WITH query updates the unchanged rows | The outer one wins | 7.8.4 calls it unpredictable |
| A batch with `SELECT nextval('s')` after a statement that fails | A value is skipped | None is | 9.17 promises no sequence without gaps. Waiting would cost every such batch a round trip |
| `SELECT nextval('s'), generate_series(1, 3)` | One call for each row | One more after the last row | The rows are equal; the rest is a gap |
| `clock_timestamp()` in a condition, an upsert or an UPDATE by unique key | One value for an operation | One for each call | It is still a time within the statement. The gateway would need a round, and the counters' locks |
| One key twice in an upsert with a `BEFORE` trigger that reads the table, if `DO UPDATE ... WHERE` rejects the second | Skips the second | 21000 | **Not fixed:** the check sees only written rows |
| An `AFTER` trigger of a `WITH` query | Runs before the main statement | Runs after it | **Not fixed**; the manual says so |
| `CREATE OR REPLACE FUNCTION` with another result type | Succeeds, and a view on it then gives 42804 | 42P13 | No wrong value follows |
| `RETURNING` of an `INSERT` that skips rows at several sites | In the order of the sites | In the order of `VALUES` | No order is promised |
