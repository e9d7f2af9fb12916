# Delivering notifications

**Problem.** A job queue sleeps until it is notified. PostgreSQL loses no notification while the listener's connection lasts, but serializes the senders' commits on one lock.

| Option | Why not |
|---|---|
| The sender's gateway broadcasts after the commit | If that node fails in between, listeners elsewhere stay connected and miss it |
| Rows in a queue table | It needs cleaning, and listeners would conflict with senders or poll snapshots |
| Listeners follow the log through the change feed's export | Each would make the leader read its whole log |
| A field of the commit record | Every path of the router and the coordinator, and standby intents, would have to carry it |
| **Erasing a key that holds the payload** | Chosen. It is an ordinary write of the commit round, as the markers of schema changes are |

Only the last was built. The session buffers notifications until the commit, so duplicates and savepoints need no site.

## Wrong guesses

- A position was first valid if its term was that of the latest term start before it. A forced recovery skips log indexes, so a position in the lost tail passed, and the listener stayed connected.
  A position must now be within the applied entries of its term. The test of a lost log found it.
- `SessionChanges` looked right for undoing a repeated statement's calls. It is cleared at every delivered result, but `pg_notify()` runs before earlier statements have ended, to share their round.
  So each notification has its statement's number.
- With a standby, a position could name an entry without records, which no message waits for a witness to have. One takeover in 20 then lacked it, and ended the listener's connection needlessly.
  An answer now depends on the last applied entry.
