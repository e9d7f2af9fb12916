# BUG-59: session state differed from PostgreSQL

Found by an independent tester (a model).

**How it showed.** In seven ways, which the table lists.

**Cause.** One for each.

**Fix.** Also one for each:

| Result | Cause | Fix |
|---|---|---|
| COMMIT got 55P03 after a canceled wait for an advisory lock | The waiting lease stayed in the session's list | It is listed only once granted |
| The statements of a query shared one `statement_timeout` | The timer ran while a result was withheld | It starts at each step that shares no round |
| A prepared `timestamptz` literal followed `SET TimeZone` | Shared plans convert it at each execution | When the zone changes, and for a cursor, the session gets a plan with the first zone |
| `PREPARE p(an_enum)` got 42704 | Only built-in types were looked up | The binder resolves the name |
| A custom setting was unknown after its transaction | Only values were stored | Up to 1,000 names are remembered |
| The block stayed open after COMMIT failed in a cursor | The error was taken for an earlier statement's | Earlier statements finish first |
| A later ROLLBACK undid `DISCARD ALL` | It was part of the pipeline's transaction | Its settings commit at once |

**Failed attempts.** The first version also committed a `DISCARD ALL` that other statements of its query follow, which gets 25001
in PostgreSQL. It dropped the scale of a parameter whose type is a domain. Both are fixed.

**Cost.** DECLARE is planned at each execution.

**Tests**. `test_session_state.py`, and `test_message_sequences_match_postgresql` in `test_session_semantics.py`.
