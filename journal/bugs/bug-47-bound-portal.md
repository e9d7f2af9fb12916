# BUG-47: a bound portal saw later writes

Found by an independent tester (a model).

**How it showed.** asyncpg's `cursor()`, a DELETE, then `fetch()` returned no rows.

**Cause.** Bind opened no cursor, so the write did not complete it first.

**Fix.** A write, a schema change or SET first opens the cursor of each bound query. ROLLBACK TO closes the portals bound since its
savepoint, and keeps the earlier ones. A schema change that gets 55006 for a cursor sends no command tag before it.

**Alternatives and failed attempts.** Opening every cursor at Bind would keep reads from sharing a round. The new cursors showed an older bug: the undo log kept a
closed cursor alive until the end of its batch, so it blocked a schema change or ran at COMMIT. The transaction skips those.

**Cost.** Such a query runs, and may fail, at the write, even if the client never executes it.

**Tests**. `test_portal_does_not_see_later_writes` in `test_session_state.py`, and
`test_message_sequences_match_postgresql` in `test_session_semantics.py`.
