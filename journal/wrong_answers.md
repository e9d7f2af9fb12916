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

## Open

| Input | Interlock | PostgreSQL |
|---|---|---|
| `BEGIN; DECLARE c CURSOR FOR SELECT nextval('s') FROM t; FETCH 1 c` | Computes a page at DECLARE, so values are drawn and errors raised early | Computes the fetched row |
| A cursor on `SELECT w(n) FROM t FOR UPDATE`; from the source, also a portal's row limit on `SELECT w(n) FROM t` | Writes for all rows | Writes for the fetched rows |
| `WITH c AS (SELECT w(n) FROM t) SELECT * FROM c LIMIT 1`, if `c` is MATERIALIZED, joined or read twice (the last two from the source) | 0A000 | Writes for the rows read |
| `WITH c AS (UPDATE t ... RETURNING n) SELECT w(n) INTO x FROM c` | Calls `w` for all rows | Calls it once |
| `SELECT * FROM t WHERE id = 99 AND n = (SELECT w(1))`, without such an id | Writes | Does not, with this plan |
| In READ ONLY: `DO $$ BEGIN IF false THEN DELETE FROM t; END IF; END $$`, or `SELECT w(1) WHERE false` | 25006, which no handler catches | Succeeds |
| `SELECT set_config('transaction_read_only', 'on', true), w(1)` | Writes | 25006 |
| `INSERT INTO t (n) SELECT generate_series(1, 5) RETURNING currval('t_id_seq')` | The last value in each row | Each row's own |
| `INSERT INTO t (n) VALUES (nextval('t_id_seq')), (nextval('t_id_seq'))` | Draws both `n` before the ids | Draws row by row |
| `WITH c AS (UPDATE t SET n = 1) UPDATE t SET n = 2` | The WITH query wins | The outer one wins; its manual calls this unpredictable |
| A batch with `SELECT nextval('s')` after a statement that fails | A value is skipped | None is |
| `SELECT lag(w(n), 1, w(0)) OVER () FROM t` | Evaluates both arguments for every row | Only where it needs them |
| `SELECT w(1) IN (a, b) FROM t`; `SELECT nextval('s'), generate_series(1, 3)` | One call fewer | A call for each item; one after the last row |
