# Online schema changes

**Problem.** A site holds 40 million rows, and a transaction may write 64 MiB. `ALTER COLUMN TYPE` failed with 54000 at 1.2 million rows, after blocking writers for seconds.
Validating a foreign key blocked them for 17 s.

## Where the new form lives

| Option | Result |
|---|---|
| A hidden generated column, which takes the old one's place | Writers need nothing new, and no index is copied. But a column's position is its id in grants, views, lock masks, reservations and the feed. The switch would need a second mapping from ids to stored positions on the path of every row. It cannot change a key or a site |
| Copy a snapshot, then catch up from the change stream | Writers pay nothing. The switch must block them until the stream is drained at every site, and a conversion error of a writer fails the job |
| **A shadow table inside the descriptor** | The switch only exchanges key spaces. One version check covers both forms, so a site needs no second descriptor |

Only the third was built. Its first design locked every updated row whole, which would have ended reservations on hot counters for the length of the job. Positions are equal in both
forms, so an update that touches no converted column is instead repeated on the copy as the same column update or reservation.

A converted key can merge two rows. A backfill that finds a row at the new key cannot tell a writer's copy of this row from the copy of another one. A map from new to old keys would
tell, but needs the new key of an old row, which a generated hidden key does not have. So the map leads from old to new keys. It is in the order of the old table, which lets a chunk lock it as one range.

A new site column is the exception: a site cannot write at another site. Gateways write those copies, as they write the entries of global keys. No value changes then, so every key is known to hold, and a write can erase and insert without reading.

## The switch

Completing a catalog change needs the statement: its privileges, its dependent views, its cascades, new OIDs.

| Option | Result |
|---|---|
| Compute the change at the start, and store it | Outdated by any other change: a new view on the column, a `REVOKE`, a dropped type, the next OID |
| Only the client's statement may switch | A lost connection would waste the job |
| **The leader plans the statement again** | Every check runs on the current catalog, without a list of what may conflict. It replays the random ids, and requires the same pending change |

The job is driven only by leaders, because passes for foreign and global keys need transactions of several rounds. That adds up to 0.7 s, so small tables keep one transaction.
Finding the size costs them one round trip. Trying one transaction first would have blocked a large table for seconds before its failure, and the row estimate is 0 when a session first asks.

## The change feed

A rewrite was a `truncate` with all rows in one line. The switch has no rows, and a feed that lags cannot scan the table at its timestamp. A new operation that exchanges two tables would keep the
`table_id`, and break every existing reader. The feed instead shows the shadow as a table, and the switch as a drop and a rename. `examples/replicate.py` follows that unchanged.

## Wrong guesses

- *A check needs evaluating only if the update assigns its columns.* The simulation failed 2 of its first 100 seeds with a NULL in a `NOT NULL` column: an update of only the key had moved the row from ahead of the pass to behind it.
  I had seen that escape for foreign and global keys, and missed it for checks. `online_moved_row_not_checked` plants it again.
- *Equal entries of a global key cancel out.* They do only once every row has its entry. If a visited and an unvisited row exchange values, the net change is empty and one entry stays missing.
- *A chunk of a query can be `(a, b) >= (...) AND (a, b) < (...)`.* The planner takes only the lower bound from that: 20 rows of 600,000 took as long as all of them. The condition is now a union of exact ranges.
- *Chunks of 5,000 rows suit every pass.* A global key on 2 million random values had not finished after 6 minutes. An insert of over 1,000 rows locks the range that encloses its keys, so only one chunk of 16 committed in each step. Such passes now take 1,000 rows.
- *5,000 rows stay below lock escalation.* Not with a unique index, whose entry is read and then written: 10,000 requests became one range, and the chunks of a site excluded each other. The local index of 2 million random values took 27 s.
  An ordinary unique index build had the same limit. Chunks now have at most 8,000 requests.
- *A scan of the copies' range gives a chunk one lock.* It does only on the second run. The first asked for a lock on each copy too, and the lock table took most of 2.5 µs a row on the replica thread. The range is now declared.
- The simulation's executors had the site number 0, which means a predicted run. So its writers kept no copies, and the first run reported `changed rows`. They now have their site.
- GCC 12 miscompiled `if (!co_await f())` in a function without local variables again.
