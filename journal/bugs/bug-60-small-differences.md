# BUG-60: small silent differences from PostgreSQL

**Found by** an independent tester (a model), who compared statements with PostgreSQL 15.

| How it showed | Cause | Fix |
|---|---|---|
| `x IN (a, b)` matched unequal numbers | All items got one type | Items with columns and different types are compared separately |
| Nested rows with NULLs compared as NULL | They were flattened | Their NULLs are equal and sort last, and a nested row is never NULL |
| `ORDER BY nextval('s')` called it twice | Only the select list's literal became a parameter | Such a statement is not normalized |
| Casts, JSON and COPY ignored `IntervalStyle` | Only the result writer knew it | The environment carries it, also to sites |
| A fixed zone had another name and abbreviation | Abseil names such zones itself | The setting has PostgreSQL's form, and supplies the abbreviation |
| A `%TYPE` variable ignored its domain | A column has the base type | Each assignment checks the domain's constraints |
| So did `%ROWTYPE` fields, and `%TYPE` parameters and results | The same | They have the same checks. A routine stores and depends on the domains of its signature, which may name them, so that a dump keeps them |
| `corr()` of tiny values was NULL | A fixed scale of 80 | The scale follows the product's |
| `"char"` and `integer` were cast through text | No rule for them | The integer is the byte's value |
| `degrees()` overflowed silently; unpadded base64 was accepted | No check | Both fail |
| `initcap()` split words at Roman numerals | It tested the general category | It tests the POSIX property |
| Half a microsecond rounded to even | `llrint()` | It rounds toward zero |
| `concat(true)`, `max(name)` and `coalesce(varchar, name)` had other types | Type resolution | They have PostgreSQL's |
| `1 / x = 1 OR true` failed; a row that `OFFSET` skips did not | Evaluation order | The constant decides; fallible outputs are computed below the limit |
| A skipped `CREATE TABLE AS` had the tag `SELECT 0` | The tag was fixed when it was prepared | The result can replace it |
| `interval[]::text[]` ignored `IntervalStyle` | Only casts to a string followed it | The array is cast through its text |
| So did an online rewrite, the existing rows' value of an added column, and a cast to `citext` | The first two are evaluated outside a plan, and `citext` did not count as a string | They are simplified as a plan's expressions are, and it does |
| `SELECT nextval()` ran although an earlier statement of its batch failed | The call did not wait for the batch's round | In a statement that does not write, it waits. That costs a round if earlier statements are pending |
| `ARRAY[int2vector]` and `array_agg()` merged vectors into one | Vectors stacked as arrays do | They get 0A000 |
| `pg_type` had two rows `_f` if the enums `_f` and `f` existed | An array's name had one underscore | It gets more until it is unique |
| `int4($1)` was a cast although an earlier use had given `$1` its type | Every undeclared parameter counted as untyped, so that binding the call again gave the same result | The binder records the calls that had an untyped parameter |
| A subquery or `STABLE` function did not run for a row that `OFFSET` skips, so its error was lost | It was left out to save rounds | It runs unless `may_fail_in_plan()` finds only plain reads without computations, with at most one row for a scalar |
| `true::name` was `true` | It shared the cast to `text` | It uses the output format |
| `'1:30 PM-5'` was 13:30 at UTC-5, and PostgreSQL has 01:30 in a POSIX zone named `PM` | The word ended at the hyphen | It is refused, like other unknown POSIX names. So is a `time` without a date in a zone whose offset varies |
| `name_column IN (long_text, ...)` did not truncate the items | The list used the type of a single comparison | Several items without columns are cast to the common type first, if that is `name` |
| A `void` SQL function that calls another was NULL | PostgreSQL's value is NULL too, unless it inlines the function | The binder tests the conditions for inlining. It ignores those on the use of parameters, so with an unused parameter of a strict function, or a volatile argument that is used twice, the value is `''` and PostgreSQL's NULL |
| A value that violates its domain was accepted if a `BEFORE` trigger replaced it or skipped the row | Only the stored value was checked | The statement's values are checked before the first trigger. The check is removed again for a value that inlined triggers keep, so that such a write has its old plan and error |
| A `DO` block that changes the schema discarded the rows of `SELECT`, took 2 as true, and printed `%%` | Its interpreter is separate from that of PL/pgSQL, and lacked these rules | It has them |

Running every subquery for skipped rows was tried first. A remote lookup by key at `OFFSET 90000` then took 2.9 s at a round trip of 10 ms, against 0.06 s with the test.
A subquery that may fail has that cost. Aggregates count as plain reads, so an overflow of `sum()` in a skipped row is not raised.

**Option rejected.** Making every cast follow `IntervalStyle` would let a session's setting change the keys of an existing index on `span::text`. So only the casts in a statement's plan follow it.

**Cost.** An index on `span::text` no longer serves a condition. Rows that `OFFSET` skips are computed. An operation's environment has up to a few more bytes, which earlier releases ignore:
during an upgrade, text that such a site computes has the old style.

## Left as expected failures

| Test | Reason |
|---|---|
| `test_k18_increment_*` | Unspecified: PostgreSQL checks uniqueness row by row in physical order, and fails the same UPDATE if the rows were inserted in ascending order |
| `test_k12_call_beside_*` | Unspecified: only a gap in a sequence differs, and sequences promise no gapless values |
| `test_k17_array_of_vectors`, `test_k19_untyped_*` | `int2vector[]` is refused, which is open. The manual lists as a difference that an undetermined parameter is `text`. [`xid` and `void` are types now](../binder_versions.md) |

## A write after a batch's error takes sequence values

Only a gap remains: no row is stored, and `currval()` ignores the call. PostgreSQL's manual promises no gapless values, and PostgreSQL too takes values for rows after the one that fails
(`test_postgresql_takes_values_for_rows_after_an_error`), though not for a later statement. So the manual lists it as a difference. An independent reviewer (a model) had not accepted that: an error should abandon the rest of the query.

| Option | Why not |
|---|---|
| Wait for the earlier statements | Each `INSERT` with a serial column would cost a round, so no such batch would take one round trip |
| Return the values to the counter | It fails whenever another session has taken one since, and a repeated message would make the counter repeat values |

**Tests.** `tests/cluster/sql/test_statement_semantics.py`, `test_edge_cases.py`, `test_evaluation_order.py`, `tests/cluster/sql/statements/scalar_edge.sql`.
