# Statement numbers

**Problem.** Every read saw all earlier writes of its transaction. Two mechanisms imitated PostgreSQL's command ids. A rewrite moved each read that could follow a write to the start of its statement, as a `WITH`
query, so a correlated subquery read its whole table. And a cursor finished its reads before a write, below a buffer that only some plans could have. The others made the `VOLATILE` calls of unfetched rows (BUG-119, BUG-193).

**Design.** See `docs/executor.md`. The choices:

| Question | Options | Choice |
|---|---|---|
| Who has a number? | Every statement, as in PostgreSQL; or only a reader that can follow a write | Only such a reader. A write has the number of the newest one, or none. So a booking sends and stores nothing, and a row that is written often under one cursor keeps one earlier state |
| Where are earlier states kept? | In the undo log of savepoints; or in a map of their own | A map. The log is ordered by time, and a read needs them by key. A rollback need not touch the map: a reader that outlives it began before the savepoint |
| How does a scan find its number? | From the running statement, by dynamic scope; or by an index that the planner assigns | An index. Coroutines, and the pending statements of a procedure, do not nest |
| Who issues numbers? | Each execution, from a range of 2^32; or the session | The session. A busy connection would use up its ranges in days |
| The target of an `UPDATE` beside another write of its table | Read it by number; or read the current rows and skip the recorded keys | The current rows. By number it would find deleted rows, and fire their triggers. A row-by-row write records its keys too late for its own scan, and so keeps the semi join with the rows by number |
| Locked rows served at home | Report earlier states too; or ask the site | Ask the site, if a write that it has run has the read's number or a higher one |
| Cluster version 4 | Keep the rewrite and the buffer; or refuse | Refuse a read only when it really follows a write. A cursor without calls still runs to its end first |

**What is easy to miss.**

- A transaction's own assignment of a column replaces the read lock on it. A read by number does not see that assignment, and so needs the lock. The simulation's swaps catch this.
- A declared reservation writes without a run, and a replicated write is repeated at the other copies. Both need the number.
- A `VOLATILE` function in `FROM` was read lazily. Its later pages would see writes that follow its start, so it is now materialized in a cursor, or beside an interleaved write.
- The buffer also read ahead for the calls beside `nextval()`. Without it, such a cursor took a round for each row. Read-ahead now probes the repeatable part of any select list or filter, keeps the results of numbered reads across
  writes, and takes no more rows from an input with calls than the client waits for.
- A site checks a table's version by number too, so a cursor survives a `RENAME`. The plans of its `VOLATILE` routines do not, and such a cursor still runs to its end first.

**Not done.** A write keeps earlier states even if no reader uses its table. A cursor of PL/pgSQL still reads all its rows at `OPEN`. No throughput was measured.
