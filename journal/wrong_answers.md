# Wrong answers: a comparison with PostgreSQL

## Method

346 new cases, each a statement or a short transaction, ran on 3 sites and on PostgreSQL 15, through the simple and the
extended protocol. After each case the comparison also read every table and the next value of a sequence, which shows
a function that ran too often or too seldom. The cases cover literals, volatile and writing functions, savepoints,
reservations, READ ONLY and sequences, with views, WITH, windows, cursors, PL/pgSQL, SKIP LOCKED, JSON and arrays.
There was one client at one site, and no fault. No case gave XX000 or a crash.

Below, `w(x)` inserts a row and returns `x`, and `t` has several rows.

## Fixed

The right values are in `tests/cluster/sql/statements/evaluation.sql`, `sequence.sql` and `unsupported.sql`.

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

## Open

| Input | Interlock | PostgreSQL |
|---|---|---|
| `WITH c AS (SELECT w(n) FROM t) SELECT * FROM c LIMIT 1`, if `c` is MATERIALIZED, joined or read twice | 0A000 | Writes for the rows read |
| A failing expression, not volatile, in a row that `OFFSET` or `LIMIT` discards | Succeeds | Fails, with some plans |
| `WITH c AS (UPDATE t SET n = 1) UPDATE t SET n = n` | The WITH query updates the unchanged rows | The outer one wins; its manual calls this unpredictable |
| A batch with `SELECT nextval('s')` after a statement that fails | A value is skipped | None is |
| `SELECT nextval('s'), generate_series(1, 3)` | One call fewer | One after the last row |
