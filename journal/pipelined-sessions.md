# Merging a batch into one round

## Problem

A booking arrives as about 30 protocol messages and must cost one WAN round trip. PostgreSQL's
semantics are sequential: each statement ends before the next message is read, and an error skips
everything up to Sync, including Parse and Close. So later statements must start before earlier
ones have ended, without the client being able to tell.

## Options

1. **Look ahead, then execute in order.** Scan the batch for statements to prefetch, and process
   the messages a second time with the results. Rejected before building: the scan needs its own
   copy of the statement and portal names, and every Bind is decoded twice.
2. **Speculate and undo** (chosen). Process each message once. While a statement is pending, later
   replies go to a side buffer and changes of names go to an undo log. Each delivered result
   advances a checkpoint.

The checkpoint turned out to solve a second problem. A stale plan and an unknown name were going to
be two mechanisms: planning again inside the scheduler, and an asynchronous prepare. Planning again
in the scheduler is wrong for an unnamed `SELECT *`, whose RowDescription is already buffered.
Rolling back to the checkpoint and repeating the messages handles both cases, and keeps Parse and
Bind synchronous.

Statements never wait by themselves. They suspend with a request, and one coroutine for each
connection does all the waiting, so cancellation and a disconnect have one place to act.

## What the comparison with PostgreSQL found

48 written scripts found one difference: the warning for COMMIT outside a block came before the
results of earlier statements. 750 random pipelines found two more. Notices overtook buffered
replies, and PostgreSQL reverts SET at the error, not at the ROLLBACK.

A repeated attempt at first got a new deadline, and then a limit of 4 s on when it could start.
The simulation showed that 4 s and 28.5 s exceed 30 s, so it now inherits the deadline.

## Flush before Sync

Timing each driver's example at 500 ms showed that node-postgres 8.8 took two round trips for one
CALL. It sends Flush and then Sync, in separate writes, and the Flush ran a round without the commit.
A Flush after Execute now waits up to 1 ms for a Sync. Only looking at the bytes already received
would make the second round trip depend on a race. The cost is 1 ms for clients that really wait
after Flush.

## CPU

`build/gateway_benchmark`, one booking of 8 rows, on a machine with a load of 30 to 50 on 32 cores:

| | Prepared | Unnamed | One simple query |
|---|---|---|---|
| 2 connections | 13 µs | 15 µs | 16 µs |
| 300 connections, three runs | 43 to 49 µs | 44 to 56 µs | 46 to 53 µs |
| The same, with counted operations | 33 to 47 µs | 43 to 53 µs | 35 to 42 µs |
| The same, later, with sliced results; one run | 29 µs | 32 µs | 33 µs |

The target was 20 µs, and only the first row meets it. The instructions are cheap; the cost is
cache misses on the state of 300 bookings in flight, spread over the whole profile with no function
above 6%. The figures include building and freeing the round's protobuf message, about 15%.

- *Counted operations:* a write that returns no rows hands over its operations and keeps no
  coroutine frames during the round. About 7 µs, within noisy runs.
- *Transparent huge pages for the allocator:* no gain (53 and 56 µs against 46 and 47). The guess
  that TLB misses dominate was wrong, or the host maps small pages anyway.
- *Reusing the unnamed portal:* not built. It is about 5% of the profile, and it complicates the
  undo log.

## Other paths

One node against PostgreSQL 15 on the same loaded machine, one run each, 500,000 rows of 5 columns:

| | Interlock | PostgreSQL |
|---|---|---|
| COPY FROM, CSV | 1.8 s | 1.3 s |
| COPY TO | 0.99 s, then 0.85 s | 0.42 s |
| SELECT * | 1.12 s, then 0.75 s | 0.36 s |
| Point read, one client | 1.1 ms | 0.05 to 0.13 ms |
| Point reads, 32 clients, simple protocol | 20,000 to 25,000/s | 9,800/s |
| Connecting (SCRAM here, trust there) | 6 ms | 10 ms |

A large result was first formatted into one buffer and then copied; a quarter of the time was page
faults, and the gateway thread served nobody else meanwhile. The second figures are with slices of
512 rows, formatted as the client reads. The rows are still decoded in one step. The point read is
the node's batching interval, not the protocol.

## psql's catalog queries

`\d table` sends ten queries with arrays, `regclass`, regular expressions and UNION. Supporting
those constructs would serve nothing else, and answering from C++ for each recognized query would
repeat filtering and sorting. Instead known fragments are replaced by columns of small virtual
tables, and the planner runs the result. An unknown fragment stays, and is refused. The cost is a
dependence on the text of psql 15's queries.
