# Savepoints

## Problem

0.2.0 could only abort a whole attempt. It compared write counts to decide whether `ROLLBACK TO` had anything to undo, and
an abort reset that count, so it could commit an undone write. Where it did undo, it released the read locks.

## Design

Each site keeps an undo log beside the write buffer. It is not logged: an unprepared transaction dies with its leader.

| Choice | Rejected alternative |
|---|---|
| Parts carry the newest savepoint's number, and a rollback travels with the next part for its site | A message at `SAVEPOINT` or `ROLLBACK TO`: a WAN round trip each, for state that nobody else can see |
| Locks stay held | Releasing them as PostgreSQL does: the client may act on what it read or on the error that it got |
| COMMIT does not join a round while a savepoint is set | One site would be prepared when another's error returns the client to the savepoint |
| A cancel interrupts the round, and keeps the attempt | Aborting: `statement_timeout` inside a savepoint is an ordinary statement error |
| 40P01 and 40001 end the attempt, and `ROLLBACK TO` repeats them | Letting it succeed: with its locks held the deadlock remains, and a client that retries from the savepoint never ends |

## Reservations

Two faults were found by reasoning, before the first run; `tests/cluster/transactions/test_savepoints.py` has both.

- A round takes all its reservations before it runs any operation. After an error the lock table therefore has deltas
  that the write buffer lacks, and a commit would add them to the counter that other holders rely on. The undo log
  records grants, not only executed operations.
- Revoking can oversell. A transaction takes 5 of 5, sets a savepoint and returns 5. Its net delta is 0, so another is
  granted 5, and the rollback takes them a second time. A revocable change that opposes the net delta is now refused, and runs
  as a plain UPDATE. Tracking the envelope of all prefixes would also work, but changes the grant rule for every transaction.

The simulation's clients roll back writes that carry an aborted transaction's number. 400 seeds had 4,687 rollbacks, 993
of them after a CHECK violation and 37 after a cancel, and no failure.

## Results in pages

A cursor is a statement's coroutine, suspended after a page. It must not see its transaction's later writes, so it reads the
rest into memory before the first one. Keeping a version of the write buffer at each site would avoid that, but was not built.
For the same reason no write shares a round with a paged read: the read loses its paging instead.

GCC 12.2 at `-O2` miscompiled the first version of `evaluate_arguments()`: a loop with `push_back()` and `size()` around a
`co_await`. The SLP vectorizer built the vector's two pointers from the previous iteration's values, which the disassembly
shows. The first guess, a temporary that `co_await` destroys twice, was wrong.
