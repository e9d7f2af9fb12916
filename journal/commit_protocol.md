# The commit protocol: where it departs from the starting design

The starting design fixes rounds, votes, leases and recovery. These mechanisms were chosen while
writing it, by argument and counterexample rather than by measurement, unless a figure is given.

## The transaction layer does not know SQL

Options: (a) the coordinator plans and splits SQL; (b) the gateway does, and the leader sees opaque
programs. Chose (b): parsing and final aggregation stay off the lock thread.

The planner cannot know every lock (index lookups, uniqueness checks). Options: suspend a program at a
missing lock (coroutines through the whole executor, on two kinds of thread), or run it to the end,
collect the missing locks, discard the run and repeat. Chose the repeat. It costs a second run for
index lookups, and makes isolation independent of the planner: a wrong declared lock is only slow.

## Followers apply absolute rows

The design logs deltas. Prepares do, but applying a delta needs a read on every follower (about 15 us
when cold) and is not idempotent, so checkpoints would have to be exact. The leader instead computes the
rows when it proposes the decision, on top of its proposed but unapplied writes (`CommittedRows`).

Wrong first idea: write those rows to the store at once, and skip the overlay. Counterexample: the
decision is lost with the leadership, the node leads again, restores the prepare, and applies the delta
to a row that already has it.

## Results travel in the commit record

A gateway whose leader dies between commit and reply knows the outcome from the next leader, but not the
row counts or RETURNING values, so it could only answer 40003. Options: keep recent results on every
node; send results before proposing (the message can be lost too); put them in the record. Chose the
record, about 5 bytes a statement. The gateway's own node applies it and answers, with no retention.

## No retransmission of rounds

Retransmitting needs a copy of every request and reply, and loss only happens when a TCP connection is
replaced. Probes detect the loss and abort the transaction instead. Only commits are resent.

## Ids in blocks

`pg_current_xact_id()` needs 64 bits that name site and term, and a gateway that restarts within a term
must not reuse one. Gateway-made ids would need an incarnation number, which does not fit. The leader
issues blocks, which also makes the outcome history one bit an id. Ids are then not in start order, so the
duplicate watermark uses a separate serial number.

## The lease is the bound

The design allows any lease up to the logged bound. Using the bound itself removes per-transaction
timers. Heartbeats extend nothing: locks stay while their home site is heard, and the coordinator
renews only leases with less than 1 s left, which a booking never reaches.

## Backups without a pause

Options: a shared lock on everything (deadlocks under load, and exceeds the 25 s deadline); freezing
decisions at all coordinators for two round trips; marks propagated by ordinary messages
(Chandy-Lamport). Chose marks: one varint a message and no pause. A backup fails, and must be repeated,
if a leader changes while it is read.
