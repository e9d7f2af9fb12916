# The work after b6757cc, and what was ported from it

Commit 344e2b7 keeps all the work that followed release 0.3.0 (b6757cc), squashed. CI refused it, and commit 946174b restores the tree of b6757cc.
`git diff b6757cc 344e2b7` shows it, with its own journal. Only its fixes and their tests were ported. Changes of the topology, temporary tables,
other new SQL and all speed work were left there.

A model read its journal, changelog and manual, and most of the diff of the SQL layer. For the other components it read parts of the diff, and the added comments of the rest.
A fix that has no comment, test or journal entry in `raft`, `site`, `lock` or `node` may therefore have been missed.
Its SQL scripts and generators, and its tests of fixes, were run against the release or the current build.

## Why it failed

**CI** failed in one test of 1,007: `test_printed_time_precedes_a_commit_that_a_restarted_site_has_not_closed`. b6757cc has that flaky test, which is BUG-36.

**The fault check** with changes of the topology failed on liveness. The step that activates a site locks every table through a barrier. That gives up after
about 0.5 s and then backs off, and 14% of the clients' transactions took longer. So the step needed 74 s, where the check allows 60 s.
**This cause does not exist in b6757cc,** which has neither that step nor that barrier. The same check without changes of the topology passed.
Ordinary statements that lock a whole table [have priority](table_locks.md), and their retries are covered by the fix of BUG-62.

## Bugs of b6757cc whose fixes were ported

| Id | Bug |
|---|---|
| [BUG-100](bugs/bug-100-probe-crash.md) | A failed write under an exception handler crashed the node |
| [BUG-101](bugs/bug-101-tls-record-size.md) | An asynchronous libpq client waited forever over TLS |
| [BUG-102](bugs/bug-102-sequence-advance.md) | A former leader handed out skipped sequence values |
| [BUG-103](bugs/bug-103-probe-hang.md) | The error of a reading trigger hung its statement |
| [BUG-104](bugs/bug-104-null-conjunct.md) | A NULL conjunct did not guard the next one |
| [BUG-105](bugs/bug-105-early-lock-timeout.md) | `lock_timeout` expired up to 25% early |
| [BUG-106](bugs/bug-106-set-default-rule.md) | `information_schema` misspelled `SET DEFAULT` |
| [BUG-107](bugs/bug-107-malformed-data.md) | Malformed mirror data or descriptors stopped the node |
| [BUG-108](bugs/bug-108-manifest-numbers.md) | A damaged `archive.json` was accepted |
| [BUG-109](bugs/bug-109-event-loop-overflow.md) | A signed overflow could fail the sanitizer run |
| [BUG-110](bugs/bug-110-moved-generated-key.md) | A moved row with a generated global key caused a false 23505 |
| [BUG-111](bugs/bug-111-defaults-of-many-rows.md) | The defaults of a long `VALUES` list caused 54001 |
| [BUG-112](bugs/bug-112-unreached-subquery.md) | A subquery failed although no row reached it |
| [BUG-113](bugs/bug-113-unassigned-record.md) | Unassigned records were NULL, and `ROW_COUNT` missed an assignment |
| [BUG-114](bugs/bug-114-evaluation-counts.md) | `clock_timestamp()` and volatile operands of `IN` ran too seldom |
| [BUG-115](bugs/bug-115-whole-row-in-view.md) | A whole row in a view kept old columns |
| [BUG-116](bugs/bug-116-generated-names.md) | Generated names and `current_schema` differed from PostgreSQL's |
| [BUG-117](bugs/bug-117-role-plan-search-path.md) | A session ran the plan of another search path. That work fixed it without recording it |
| [BUG-118](bugs/bug-118-weak-tests.md) | A flaky test; the history checker missed duplicated and missing rows |
| [BUG-119](bugs/bug-119-unfetched-rows.md) | A cursor failed, or called `nextval()`, for unfetched rows |
| [BUG-120](bugs/bug-120-keyless-bulk-inserts.md) | Bulk inserts into a table without a key blocked each other |
| Part of BUG-58 | `pg_get_keywords()`, which JDBC calls, was missing |

Also ported: the generators of triggers and schemas, the test of a rolling upgrade, and the test of a cancel during `pg_current_xact_id()`.
The schema generator no longer changes `replicated`, and tolerates only one kind of 0A000.

## Bugs of b6757cc that have another id, and another fix

| Bug | Id |
|---|---|
| COMMIT did not validate a speculated statement's changed rows | BUG-01 |
| A handled exception discarded a `WITH` query's moves and key checks | BUG-02 |
| A trigger that returned a NULL record wrote NULLs. `NEW := ...` or `INTO NEW` overwrote the statement's first literal or parameter | BUG-07 |
| Cascades across sites chose the wrong parent, or missed a moved row or a changed scale | BUG-08 |
| A repeated statement applied `set_config()` or took an advisory lock twice | BUG-13 |
| A routine's tables followed the caller's search path | BUG-28 |
| `CREATE TABLE AS` read the new table instead of one in a later schema | With BUG-30 |
| A view on a table function showed other columns | BUG-34 |
| Foreign keys were checked, and `AFTER` triggers ran, before the end of their statement | BUG-39 |
| A `BEFORE` trigger missed its statement's earlier rows. A row-by-row upsert missed 21000, which that work left open | BUG-41 |
| A follower read half of a transaction after a snapshot | BUG-77 |
| A statement on an isolated node got 57014 | BUG-81 |
| Retries in a pool or on new connections starved | BUG-62 |
| The manual denied features that work | BUG-75 |
| The history checker passes a stall of 25 s. That work's `stall` check was not ported | BUG-76 |

The tests of that work for the SQL bugs in this table pass with those fixes. They are in `statement_end.sql`, `plpgsql_state.sql`, `trigger.sql` and `row_type.sql`.

## Not ported

| Finding | In b6757cc | Reason |
|---|---|---|
| Stale reads of a new site's partial copy; stuck or unsafe changes of nodes; log readers without a `--url`; `setval` at an added site; an in-doubt step that blocks all tables; elections by removed nodes | No | They need changes of the topology |
| `SKIP LOCKED` applied a decided update twice | No, by reading | It needs the participant's own thread |
| `(a, b) IN (...)` with over 100,000 keys scans, and can reach the deadline; three quadratic shapes; joins planned without sizes; updates of a popular row that exclude each other | Yes | Speed |
| The tuner takes unequal sites for noise, and misjudges a growing backlog | Yes | Speed |
| The demo ends at a 40001, and starves on 2 cores | Yes, by reading | Not reproduced, and that work has no test for it |
| A misspelled `interlock.*` setting is accepted | Yes | The manual allows any name with a dot |
| `ARRAY[]` flattens `int2vector` values | Yes | Part of BUG-60. That work only refused it, and with it the valid `array_agg(indkey)` |
| The feed fails an assertion on a corrupt log, instead of printing an error | Yes | It stops either way |
| The new fuzzers; replicated tables and sequences in the history checker's load | | New test workloads. BUG-107 has unit tests instead |
| One history anomaly, whose details were lost; once, 14 of 16 large inserts got 40001 on an overloaded machine | Unknown | Neither was explained or repeated |

## A difference that the schema generator shows

With seed 77, one row of an upsert takes a value of a global key that a later row of the same upsert gives up. PostgreSQL gives 23505.
Interlock accepts it, and the stored rows satisfy the key.
