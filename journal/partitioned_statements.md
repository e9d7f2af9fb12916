# Partitioned UPDATE and DELETE

**Problem.** A backfill failed with 54000 at 1 million rows, and a purge at 2 million. A client that splits the work itself cannot tell, after 40003, whether `SET n = n + 1` has changed a range.

| Who runs the ranges | Result |
|---|---|
| The client's session, in a loop of implicit transactions | Sequences, settings and `EXCEPTION` blocks work. But one range runs at a time, at about 5,000 rows for two round trips, and a lost connection leaves no record of the position |
| A job whose steps are the ranges | Exactly once by the runner's own rule, and still one range at a time |
| **A job with a token for each range** | Up to 32 ranges run at once. It has no session, so a statement or trigger that needs one gets 0A000 |

A token is created by the step that plans its range, and erased by a later one. The opposite, a marker that the range creates, fails once the marker is erased: an attempt with an unknown outcome could still commit afterwards.

The range is added to the bound plan, not to the text. A table without a primary key has a hidden key, which SQL cannot name, and revealing it would change `NEW` in triggers.
A plan that is bound again for a routine's search path must get the range too, or that range would change the whole table.

The session repeats a statement whose catalog reads turn out to be outdated, and clients repeat one after 40001. Both would change rows twice. So the statement validates no reads once its job may exist, and reports 40003.

`INSERT ... SELECT` divides the first table of its query. The bound plan must reach that scan through filters, projections and the left inputs of joins, for which the union over the ranges is the whole result.
Its ranges have 1,000 rows, because a larger insert locks the range that encloses its keys.

**Not done.** A target whose default needs a sequence gets 0A000, because a leader has no client of sequences.
