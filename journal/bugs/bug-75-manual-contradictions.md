# BUG-75: the manual contradicted itself, and its examples did not verify the server

**Found by** an independent tester (a model), who listed the manual's promises.

**How it showed.** In 18 places, two pages disagreed. The examples of `backup`, `archive`, `changes` and `import` used libpq's default `sslmode`.

**Cause.** A feature's own page was updated, and the summaries on other pages were not.

**Fix.** Each summary states or links the condition that the detailed page already had. No exception is new.

| Contradiction | Resolution | Checked by |
|---|---|---|
| C1: the README's promises lacked their limits | It lists lost disks, mirrored tables, `SKIP LOCKED` and index builds | The limits in `docs/guarantees.md` |
| C2, C3: stale reads before COMMIT | COMMIT enforces freshness, and a client commits before it reports a refusal from a read | The history checker's rules |
| C4: locks last until the end | A reader exchanges them for a snapshot | `docs/snapshots.md` |
| C5: "never ignored"; `ANALYZE` | The accepted options cannot change a result, and `ANALYZE` is accepted | A cluster |
| C6: PL/pgSQL | Triggers work, and schema changes in `DO`. In an untaken branch only an unsupported construct fails | A cluster |
| C7: `idle_in_transaction_session_timeout` | It works | A cluster |
| C8: the administrator's login | An isolated node refuses everybody, so that clients use another | `docs/partial_failures.md` |
| C9: the size of results | Streamed results have no limit; a row and a write's round do | `docs/clients.md` |
| C10: 57P01 | It concerns unanswered work. A COMMIT gets its own answer first | The tests of [BUG-81](bug-81-stop-within-batch.md) |
| C11: HTTP passwords on a recovering node | A bug, fixed below | A cluster |
| C12: a table must beat the default | In a trial of at most 20 s | `compute_tolerated_loss()` |
| C13: online unique indexes | Global keys and replicated tables are the exceptions | `src/sql/ddl` |
| C14: fixed node counts | A site of one node can grow | Its test in `test_operator_mistakes.py` |
| C15: range locks | They start at 10,000 locks, and widen at 32,768 | `held_locks.h` and `.cc` |
| C16: format versions | `archive.json` and a feed's cursor have version 2 | Their constants |
| C17: round trips | A small or cycling sequence, and an uncertain result, cost one | The tables on those pages |
| C18: 0A000 or 42883 | 42883 for an unknown function or operator | A cluster |

The promise that a retrying client commits no longer excepts clients that reconnect. Their starvation was [BUG-62](bug-62-retry-starvation.md).

The examples set `PGSSLMODE=verify-full` and `PGSSLROOTCERT`. With them, all four commands worked, and refused a server of another authority.
The commands' default is still libpq's, and SCRAM has no channel binding.

With `--data-dir` they verify the local cluster: any local user could listen on a stopped node's port, and libpq 15 gives it the password in clear on request.

**C11.** `Authenticator` read the node's own rows, so a recovering node served the web page and metrics to a user who was dropped while it was down.
It now accepts only the configured administrator until the node has caught up and applied that log, and while it is isolated or its site is refused.
The cost: a `pg_monitor` user gets no metrics from such a node. `/health` still answers.

**Tests.** `tests/cluster/access/test_http_users.py` and `test_server_verification.py`. The wording has no test.

## A second review

An independent tester (a model) read the pages again, ran their examples on 0.3.1, and compared the manual's promises with those of 0.3.0.

| Contradictions | Verdict |
|---|---|
| C5, C6, C7, C11 | Resolved. The first three were run again; C11 has its test |
| C1 to C4, C9, C10, C12, C13, C15 to C17 | Resolved in the text. Each condition was already on a detailed page of 0.3.0, so the product promises no less. The limits themselves [remain](../limits.md) |
| C8, C14 | `docs/configuration.md` still had both statements without their exceptions. It has them now |
| C18 | Resolved for the 34 unsupported statements that were tried. A write to a view got 42809 instead of 0A000 |

No promise was dropped. These conditions are new since 0.3.0:

| Condition | Verdict |
|---|---|
| Two further causes of 40001 in a long read; import skips a row of `""`; a strong `LOCK TABLE` after a read; the crash of a stop's witness; `findOrCreate()`; `SKIP LOCKED` and forced recovery with replicated tables; rolled-back volumes | Known issues. Their pages stated them as if by design, or omitted them, and now link to the README |
| 48 MiB of definitions; 250,000 locks for `SKIP LOCKED`; the memory of connections; HTTP users of a recovering node; the rank of a schema change | The cost of a fix. The changelog lists each as a behaviour change |
| A terminated session's client must read within 10 s | [A bound](bug-236-close-timeout.md) that was shorter in 0.3.0, and not documented |
| `ON CONFLICT DO UPDATE` cannot set another site; a round trip of 1 s | 0.3.0 fails in the same way, and did not say so |

Two stated restrictions did not hold, and are gone: a cursor can lock rows in a subquery, and a cast to `text[]` follows `IntervalStyle`.

The changelog's repair queries ran after a rolling upgrade from 0.3.0, and its rewrite restored two rows that 0.3.0 had hidden. The query for large routines measured `prosrc`, which is
empty for a `RETURN` or `BEGIN ATOMIC` body, so it now uses `pg_get_functiondef()`.
