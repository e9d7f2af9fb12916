# Applications' schemas and frameworks

## Problem

0.2.0 ran none of the 29 statements of an ordinary freight schema, and 3 of 41 everyday statements. Most frameworks could not connect or
migrate. [The catalog](system-catalog.md) and [constraints across sites](constraints-across-sites.md) have their own pages. This one checks
the result against the targets. All figures are from one shared machine, with a load average of 60 to 105 on 32 cores.

| Target | Seen | Verdict |
|---|---|---|
| The freight schema | 24 of 29 statements. Refused with 0A000: an extension, a table with `daterange` and `EXCLUDE`, a GIN index, and two for partitioning | Met: those may wait |
| The everyday statements, on 8 sites | 39 of 41 run. `LISTEN` and `pg_notify()` do not. Five of the 39 differ from PostgreSQL: two random UUIDs, the text of `EXPLAIN`, `SET (site_column)`, and the type of a `void` result | Met |
| Frameworks print what they print for PostgreSQL | SQLAlchemy 2.1.4, Alembic 1.18.4, pandas 2.3.3, Django 6.0.3, Sequelize 6.37.8, TypeORM 1.1.4, Drizzle 0.45.4, Liquibase 4.28, Rails 6.1, JDBC 42.5, psql 15 to 18 | Met. Rails and JDBC are Debian's versions, and Liquibase is npm's, not the newest |
| pg_dump in both directions | Equal dumps, with pg_dump 15 to 18 | Met |
| 60% of PostgreSQL's regression statements | 9,239 of 13,963, or 66.17% | Met. The aim of 75% is missed |
| Each different result is fixed, or no fault | 224 remain, classified below | 3 were fixed later |
| `pgbench --foreign-keys`; TPC-C with its foreign keys | `test_integrity.py`; `test_tpcc.py`, which runs the five transactions at a small scale and then the 12 consistency conditions | Met |
| `booking` with a foreign key: one round trip, 95% of the rate | See below | Met |
| A change of placement is online | It is one transaction, which blocks the table | Missed for large tables |

Liquibase's generated changelog has the same changes in another order, so its flow sorts them.

## The cost of a foreign key

`tools/benchmark --nodes-per-site 1 --clients 40 --rows-per-site 100000 --skew 2 --seconds 12`, alternating with `--foreign-keys`:

| | Commits/s | p50 in ms | Server CPU per booking in µs |
|---|---|---|---|
| Without | 2,479; 2,476; 2,530 | 130; 130; 128 | 1,225; 1,390; 1,290 |
| With | 2,383; 2,510; 2,575 | 135; 128; 126 | 1,409; 1,366; 1,184 |

The worst pair gives 96%. Latency limits this rate, not the processors. The CPU times are too noisy to show the cost on a saturated cluster.

## Changing a table's placement

`SET` and `RESET` of `site_column` and `replicated` copy the rows with `INSERT ... SELECT` in the statement's transaction. That also works
inside a framework's migration, and indexes, global keys, mirrors and the change feed need no code of their own. Three sites 80 to 120 ms
apart, rows of about 50 bytes, one run each, beside a client that updates one row:

| Rows | To `replicated` | From that to `site_column` | The client's longest update |
|---|---|---|---|
| 10,000 | 0.5 s | 0.6 s | 0.7 s |
| 100,000 | 0.9 s | 0.9 s | 1.0 s |
| 1,200,000 | 5.6 s | 7.0 s | 7.2 s |

A table above 64 MiB at one site does not fit a transaction. A job like that of an index build was not attempted. An index entry is at its
row's site, but here every write would also have to reach the row's future site, and so would every reservation and column assignment.

## The regression files

| Change | Matching statements |
|---|---|
| Before | 56.65% |
| Temporary tables, views and sequences | 63.65% |
| `LIKE`, `USING INDEX`, `SET SCHEMA`, more date formats, and settings that only tune PostgreSQL | 66.17% |

Partitioning blocks about 1,050 statements, composite types 250 and inheritance 200. The 75% needs the first two.

Where both servers succeed with different results:

| Kind | Why it is no fault |
|---|---|
| The layout of `pg_get_viewdef()`, and a redundant `COLLATE "C"` | The text defines the same object |
| A window over unordered rows or peers, and the order of ties | SQL leaves the order open |
| The OID of an enum, and the numbers in `enumsortorder` | They also differ between two PostgreSQL databases |
| TOAST tables, file nodes, `UNLOGGED`, `CLUSTER`, `NO INHERIT`, rules, internal triggers and table locks in the catalog | Interlock has no such objects |
| `SHOW transaction_isolation`; the type of `void`; `xid` | Documented, or the same value in a wider type |
| The last digit of four statistical aggregates | Another order of floating-point operations |
| The spelling of a numeric time zone; the tag of a skipped `CREATE TABLE AS`; 0 for a cascaded -0 | The same value |
| The state after a statement that only PostgreSQL refuses, such as `COPY FREEZE` | Its effect is what the statement says |

Three were faults in views, with whole rows and functions' row types. [Their kinds are now fixed](wrong_answers.md), but the files were not run again.
Fixed: `current_schema` with `pg_catalog` first in the path,
the name of the temporary schema, the shortening of generated names, and arrays of `int2vector`, which were flattened and are now refused.

## Popular rows

Three ordinary statements made the updates of one counter exclude each other. 24 clients at 4 sites, 100 ms apart, update one mirrored row;
one round trip allows about 240 commits/s. Runs of 3 or 4 s, old and new in turn:

| Statement | Cause | Before | After |
|---|---|---|---|
| `SELECT ... FOR KEY SHARE`, then the update | It ran as `FOR SHARE`. It now reads the columns of unique keys | 20; 20; 18 | 240; 229; 193 |
| An `AFTER UPDATE` trigger `WHEN` another column changes | `OLD` and `NEW` read every column | 12; 12; 11 | 234; 191; 222 |
| An upsert on a global key | The key's entry was locked exclusively | 22; 21 | 225; 239 |

With a plain shared lock on the entry, two upserts that create one key would deadlock. So the lock is exclusive if the entry is absent, as
that of a local unique key is. Three further runs came just after the schema was dropped and created again, and gave 199, 167 and 190: the first
upsert of each client queued for up to 1.8 s. The likely cause is a stale plan, for which the entry is absent.

The test of this found a fourth case. An upsert that proposed NULL for another unique column locked that absent index entry exclusively.
