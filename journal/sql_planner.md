# The SQL planner

## Problem

A booking must commit in one WAN round, whether it arrives as a pipeline, as one query string with
literals, or as a function call. The gateway's budget is about 2 us for each cached statement. Joins
and subqueries need several rounds, and no thread may block while they wait.

## Statements are coroutines that declare what follows a round

Options: (a) compile each statement to a static graph of rounds; (b) explicit state machines;
(c) coroutines that await rounds. Under (a) the graph of an `IN` subquery or an identity allocation
depends on data, and (b) repeats the control flow of (c) by hand. Only (c) was built.

The scheduler cannot see inside a coroutine, so each round carries a `Continuation`: more rounds, may
fail, or cannot fail. Plan nodes weaken it on the way down. COMMIT joins only a round after which
nothing can fail; otherwise a client could see an error for a transaction that committed.

**A mistake.** The first limit on result size was a check on the gateway, after a round declared as
"cannot fail". `UPDATE ... RETURNING` could have committed and then reported 54000. The check is now
at the site, where it aborts the transaction.

## Merging rounds inside one statement

Routine bodies, sibling subqueries and the inputs of a hash join share rounds.

1. First version (commit "Bind, plan and execute queries, writes, routines and DDL"): a plan that asks
   for its last round runs the remaining plans from inside that request. It needs no coroutine handles,
   but the stack grows with the number of plans, and only last rounds merge. A correlated subquery
   with a join would have taken one WAN round for each outer row.
2. Now: plans leave a request and suspend, and one loop serves them. 12,000 subquery runs take three
   rounds. Calls to the session also go through that loop. Letting the session resume a plan directly
   was rejected on paper: the loop could then destroy a plan that is still on the stack.

## Cost on the gateway

A loop around `Statement::execute` with a context that returns at once; best of 7 runs of 100,000,
`-O2`, jemalloc, one core of a loaded 32-core VM. It includes building the operation, and excludes
the protocol and the scheduler.

| Cached statement | us |
|---|---|
| UPDATE by key, with a reservation | 1.04 |
| UPDATE by key, exclusive | 0.98 |
| SELECT by key FOR UPDATE | 0.95 |
| INSERT of one row | 0.91 |
| CALL of a procedure with 8 statements | 9.5 |

| An 80-byte UPDATE with literals | us |
|---|---|
| Parse with libpg_query | 37.9 |
| Parse, bind and plan | 44.5 |
| Normalize, to find the cached plan | 0.67 |

Parsing is 85% of a cache miss, because libpg_query exposes its tree only through protobuf. So the
simple protocol replaces literals with parameters before any parsing. `pg_query_normalize` was not
used: it parses, and does not report the literals' values or types. The normalizer leaves alone what
is syntax (`ORDER BY 1`, `varchar(3)`), gives up on `GROUP BY` and unusual literals, and the session
falls back to the original text after any error. The comparison tests run every script both ways.

Known weakness: a statement that is too large to cache pays that parsing cost every time, on the
gateway's thread. Bulk loads should use COPY.

## Larger queries beside PostgreSQL

600,000 rows on 3 sites of one node, RTT 1 to 2 ms, against one PostgreSQL 15 without fsync; best of 3
(the two slow rows: one run), on a loaded machine, so only the ratios mean much.

| Query | ms | PostgreSQL |
|---|---|---|
| GROUP BY with 1,000 groups | 44 | 60 |
| Return 300,000 rows | 209 | 96 |
| Join by key, 10,000 outer rows | 49 | 58 |
| Hash join, 150,000 by 300,000 rows | 564 | 141 |
| Correlated EXISTS, 10,000 outer rows | 72 | 57 |
| CREATE INDEX, online | 1,470 | 330 |
| INSERT with 20,000 rows of literals | 371 | 141 |
| Unindexed column IN a subquery of 2,000 values | 4,710, then 64 | 38 |
| Correlated subquery in the select list, LIMIT 10 | 2,233, then 10 | 1 to 2 |

The last two were the worst gaps. An IN list was searched linearly for each row; constant lists are now
sorted once. A correlated subquery ran for every row before LIMIT; now LIMIT goes first, unless a
condition or a sort key needs the subquery.

## Bounding the gateway's work

The first limit counted values in joins and series. It missed `SELECT repeat('x', 1e7) FROM
generate_series(...)` and wide select lists. One byte budget for each execution now covers all steps.
A statement that uses all of it still occupies its gateway thread for up to a few seconds.

## Bounding the parser's recursion

Counting operators in the whole query would refuse ordinary multi-row INSERTs. Counting between commas
is unsafe: `SELECT 1, 2 UNION SELECT 1, 2 UNION ...`, `BETWEEN ... AND`, nested `CASE` and
`BEGIN ATOMIC` all nest across separators. The check computes an upper bound on the tree's depth with a
rule for each. It uses our lexer rather than `pg_query_scan`, which allocates a message for each token;
a randomized test checks that both find the same boundaries.

## Smaller decisions

- **EXPLAIN is a dry run** against a context that records operations and returns no rows. A separate
  description of the plan could disagree with how rounds are really merged. The price: keys that come
  from earlier rows are shown as unknown, and steps on the gateway are not shown.
- **A statement with no possible key still sends one operation**, to the home site. Otherwise a plan
  cached for a dropped table would return "no rows" without any version check.
- **An IN subquery plans its statement after it has run**, so its values become keys. Planning costs
  about 7 us, against a round of 100 ms.
- **ADD PRIMARY KEY builds a unique index** and leaves the rows under their hidden key. Moving them
  would not fit in one transaction. Such a table gets no reservations.
- **No statistics.** Statistics would need collecting and distributing, and a plan that changes
  with them also changes what a statement locks.
