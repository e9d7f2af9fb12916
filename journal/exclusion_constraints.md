# Exclusion constraints without false conflicts

**Problem.** Two bookings of one track must wait for each other exactly if their periods overlap, within the write's own round, on mirrors too, and after a failover.

| Option | Why not |
|---|---|
| An index ordered by lower bound; lock from the predecessor to the upper bound | 1 entry and 1 scan, but the lock covers the gap. All bookings beyond the last one conflict, and that is the usual case |
| Lock the period as a logical range, and read the predecessor without a lock | A prepared transaction keeps only the locks of its written keys after a failover. A period inside a prepared one would not see it. Workers also miss unapplied writes outside their locks |
| An interval tree with one node for each bit | Exact, with 2 entries, but about 31 scans for an hour of microseconds |
| The same, with markers of the levels in use | The first write of a marker conflicts with every reader, so two disjoint bookings of an empty table conflict |
| **A trie of hexadecimal digits over the key encoding** | Chosen. About 8 entries and 11 scans |

Only the last was built. It needs nothing new below SQL: a conflict is always a written key inside a scanned range, which locks, prepares, mirrors and replicated tables already handle.
Because it works on encoded keys, `numrange` needs no mapping to integers. Bytes as digits would halve the scans, but write up to 256 entries.

A range value is an array of five elements. So ordering, hashing, keys and rows needed no new code, and no new `ValueKind`.

## What changed on the way

- Both cuts first shared one key range. A search by overlap then found a row twice, so they have separate ranges, for one more scan.
- The cells were first read with a shared lock, which a `FOR UPDATE` search of a disjoint period waited for. They now need only the lock on existence.
- The first range is locked exclusively. It intersects that of another row exactly if they overlap, so conflicting inserts queue there instead of deadlocking.
- A join cannot supply the searched period: its spans are merged, and two periods can find one row through different cells.

## Not done

A constraint without the site column needs entries at a second site, as a global key has. PostgreSQL 17 has the same rule for partitioned tables.
An index build costs 10 times that of PostgreSQL. In a profile of 100,000 rows on a busy machine, a row took 250 µs: 150 on workers, mostly to create a RocksDB iterator for each of its 11 scans, and 80 for its 20 locks on the replica thread.
One lock for a whole chunk would stop every writer, because a chunk's rows are scattered over the index. A build could instead write all entries first, and then need one scan a row. Neither was tried.

## Checks

`exclusion_generator.py` adds a constraint to each table of the write generator. A test draws 200 pairs of periods near digit boundaries, and checks that the second waits exactly if they overlap.

Seeds 5000 to 5059 of `notification_generator.py`, which includes these constraints, showed no difference from PostgreSQL in violations or notifications, mirrored or not.
Seeds 5007, 5019 and 5022 differ in the [order of foreign key actions and checks](../docs/foreign_keys.md), also without either feature.
