# Bounded work and explicit state

`docs/large_transactions.md` has the limits and the measured stalls.

| Choice | Reason |
|---|---|
| Every protobuf call goes through `base/serialization.h`, which `tests/test_layering.py` enforces | Above 2 GiB, protobuf returns an empty string, and an empty message is a valid one. |
| A site limits open writes and prepared writes separately | Prepared writes are in every checkpoint and cannot be aborted, so they need the lower limit. |
| A seal waits 5 s at most | Two transactions may each be prepared at one site and wait for capacity at the other. |
| Locks widen to ranges above 32,768 | Releasing and restoring locks is one step of the replica thread. The cost is false conflicts, up to a whole table. |
| Large records wait while 8 MiB are unapplied | With 8 concurrent `COPY` statements, the longest small update fell from 1,892 to 795 ms, on a loaded machine. |
| Large replies wait unencoded for room on their link | With 200 readers of 15 MB through a follower, the leader's memory fell from 3,124 to 951 MiB. |
| Ids keep their layout for 2^21 terms, and later terms have fewer ids | Stored ids keep their meaning. |

**Not built: splitting a large record across log entries.** A small commit still waits for one entry of up to 64 MiB. Fragments would
remove that, but every reader of the log would have to reassemble them.

The limits on writes are constants, and are not part of the node's memory budget for queries.

## Checks

`check_planted_defects` runs with `--skip-invariants`, so that it shows what the checks on histories catch.

Seed 2860 once committed a write that `ROLLBACK TO` had undone. A retry's predicted locks arrive in a part without a
savepoint, which the site took as the release of all savepoints. It was the only failure in 3,000 seeds, and beyond the 2,000 that CI runs.

## A slow queue for capacity

Sixteen writes of 48 MB drain at about 0.35 s each, so the last waited about 5 s for its seal, and on a busy machine 7 of 16 got 40001. The timeout exists to break
a cycle across sites, so it now counts from the last admission of a large transaction.

Open: one of eight concurrent COPYs of 300,000 rows into a keyless table got 40P01 after 1 s. Overlapping range locks are a guess; it was not traced.
