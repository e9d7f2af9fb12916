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
| C11: HTTP passwords on a recovering node | A bug, which stays open | A cluster |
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

**Open.** A recovering node should answer nothing from its own disk, but `Authenticator` reads its local rows. So it serves the web page and metrics
to a user who was dropped while it was down. No fix was attempted yet. Accepting only the configured administrator while recovering would do.

**Tests.** `tests/regression/test_http_users.py` shows the open part, and is expected to fail. The wording has no test.
