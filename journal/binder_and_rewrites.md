# Binding, rewriting and join order

## Problem

Version 0.2.0 bound a statement to one fixed SELECT shape, ran every subquery and call before the
statement, and joined in the written order. It matched 93.27% of sqllogictest, and evaluated functions
the wrong number of times. It also bound a routine's text again for each plan, so a new column could
capture a parameter.

## Decisions

**Stored text keeps its meaning.** Storing bound trees would make the logical tree a disk format. A routine
or view instead stores its text and `NameBindings`: the current name of each relation, the positions and
names of the columns that it uses, and the time zone. Binding again sees only those, and they double as
dependencies. Hiding new columns in a copy of the table's descriptor was rejected, because sites cache
descriptors by version.

**Few operators, lowered in the binder.** Set operations are `Append` and `Group`, with a lateral series for
`ALL`. Grouping sets are one join with a table of sets and one `Group`; a full join supplies the row of an
empty set. The first version tested membership with an `IN` list for each key, and a `CUBE` of 12 keys over
10 rows took 4.3 s. With a flag column for each key it takes 0.08 s. A condition that must keep a function from
running is a `Limit` of 0 or NULL. Comparing a row with a subquery is `ANY` over a one-row `Group`, so that
it can become a join and select keys.

**Statement visibility is a rewrite.** The executor shows each read all earlier writes. Reads that PostgreSQL
runs on the statement's snapshot are hoisted into an eager `With`, and a write whose `VOLATILE` calls read its
table becomes a lateral join. A snapshot in each site's write buffer would avoid hoisting whole scans, but
would cost every booking something for a rare case. Calls in `WHERE` are left out on purpose: PostgreSQL's
result there depends on the row order, and `WHERE id = find_slot()` would visit every row.

**Join order** is greedy from up to 8 first inputs. Outer, semi and lateral inputs are ordinary inputs with
prerequisites. Row counts come from the row stores, in the background; a table counts as at least 1,000 rows,
because a lookup locks less than a scan even where it reads as much.

**Windows** read a partition through cursors over a spool, because both ends of a frame only move forward.
Sliding aggregates use two stacks, so none needs an inverse.

## What the generator found

`tests/cluster/harness/query_generator.py` found two defects here. In its first 16,000 cases: two outputs of one
subquery column had one id, so grouping sets took them for one key. In a run of 100,000: an `EXISTS` without
join keys became a group without keys, which has a row even for an empty input. Every other difference was in
PostgreSQL 15, or depended on the order of rows:

- `max()` from an index with `WITH TIES` fails with 21000.
- A grouping key that equals a constant in `WHERE` is dropped from `DISTINCT`, though other sets make it NULL.
- Two outputs of one column are one grouping key, if the subquery is flattened.
- `first_value()` with `EXCLUDE TIES` and a frame that starts after the row can fail with XX000. The generator
  still draws this, about once in 40,000 cases.

## Statements of extreme shape

A script of 28 such statements found three defects that the generator cannot reach:

| Statement | Before | Cause | After |
|---|---|---|---|
| 1,600 distinct windows | The node crashed | No limit on the plan's depth | 54001; 490 windows take 0.15 s |
| 450 chained `WITH` queries | 19.9 s | A pushed condition grew at every level | 0.6 s |
| 40 nested `CASE (SELECT ...)` | No end | A copied subquery counted as one node | 54001 |

## Not done

A correlated aggregate without an index is quadratic, as in PostgreSQL. Outer joins are never eliminated. A
`WITH` query that is used twice, or is volatile, is computed in full even below a `LIMIT`.
