# The format of flat records

**State: replaced before it was built.** The first section says what was built instead. The rest is the earlier design, whose sizes are counted from the layout.

## What was built

**A record is the Protocol Buffers encoding of `Operation`, read and written in place.** The cost was in the generated classes, not in the encoding. Fields may come in any order, so a gateway copies a statement's
static fields and appends the rest (`kv/operation.h`), and a site parses them into views (`kv/operation_view.h`). Replies are appended as bytes too. The coordinator had never parsed parts.

| | The earlier design | Built |
|---|---|---|
| A node of cluster version 4 | One conversion in each direction | Reads and writes the same bytes |
| Operations | Two kinds, with the second still a message | One |
| Programs | Sent once, by SHA-256, with a retry for an unknown one | In each operation |
| Bytes between sites, for a booking of `leader_benchmark` | Not measured | 1,045, of all messages and without TLS |

Wrong guess: the profile's 2,900 peer bytes a booking seemed to be mostly programs. Most are presumably Raft's. Ids could save only a part of the 1,045, and encoding and parsing all messages is about 9% of the leader in that benchmark.
So ids were not built. They would cost the coordinator a copy of each part, and the protocol a new failure.

A record that carries its own write was not built either: running the programs is about 6% of a real leader's thread, and a counter's update already runs none.
[The replica thread](replica_thread.md#a-flatter-participant) has the measurements.

## Problem

A key statement is rebuilt at every stage: an `Operation` with its `Lock`s, `VersionCheck`s, `Reservation` and program bytes in a `Part` in a `Round`; parsed at the leader; copied for the
participant; parsed there; and turned into a write batch. A profile of ed55474 puts Protobuf at 294 µs and the allocator at 154 µs of a 2,777 µs `statements` booking, with 1,700 allocations. The SQL programs themselves take 15 µs.
The gateway, the participant and the mirrors will be rewritten separately, so the bytes between them are fixed first.

## Decision

**Everything that depends only on a statement's shape is in a program, which is sent once. A record has only what depends on the values, and ends in the bytes that the log will hold.**

A *program* is today's site program, plus what `Operation` repeats for each run: the table's version checks, the lock's column masks, the reservation's bounds, the flags and the errors.
A bound or a key that depends on values, as in `WHERE available >= $1`, is an expression of the arguments.
Its id is the first 16 bytes of its SHA-256. Users choose the programs' bytes, so a fast hash would let one role's statement run another's.

A *part* is one buffer, in the transaction's arena. Integers are little-endian. Nothing is aligned, and nothing points outside the buffer.

| Size | Field |
|---|---|
| 1 | Format version, 1 |
| 1 | Flags: `may_decline` |
| varint, varint | `rollback_savepoint`, `savepoint` |
| varint | Count of programs. Each has its id, and a varint size followed by its definition. The size is 0 if the sender has sent it to this leader's term before |
| | Records, to the end of the buffer |

| Size | Field of a record |
|---|---|
| varint | Size of the rest, so that a reader can skip it |
| 1 | Kind: 1 is a key statement. 2 is any other operation: after the flags come today's `Operation` and its expected `OperationResult`, each with a varint size. 3 is the marker of rule 7, with a varint savepoint |
| 1 | Flags: it has an expected result; it has a write; its result is not needed |
| varint | Index of its program in the part |
| 3 varints | `statement_number`, `read_statement_number` and `min_read_statement_number` |
| varint size, bytes | Arguments, in the row encoding |
| varint, varint size, bytes | If speculated: the expected row count, and the expected data or its digest |
| | With a write: one entry of a [write batch](../docs/formats.md#entry-payloads), which is its kind, key and value. Otherwise a varint size and the key |

A record has a write if the gateway can state the change without the row: an insert, a delete, a delta, or an assignment of a known value. The site locks the key with the program's masks, tests the program's conditions and
bounds on the row, and then puts **those same bytes** into the transaction's write buffer. The logged batch must still have one write for each key, with updates first and puts sorted, so only a key's sole write reaches it unchanged. Otherwise the program computes the write. A booking's `UPDATE` of a counter takes about 30 bytes.

A reply has, for each record that needs one, its row count and data, in the same varint form. A validated record needs none.
A flag replaces those by a whole `OperationResult`, for kind 2 and for any other field, such as `changed_rows` or `value_error`. The reply ends with the part's error and its lock waits.

## Rules

1. **One executor.** A key statement's program is compiled by the same code as any other, and evaluates its expressions with it. The record only omits the steps that have nothing to do. Kind 2 stays for scans, joins and several rows, and for an operation with `max_clock_time`, `page_bytes` or `precedence`.
   A record has a write only if that is the statement's only one. With index entries, the program computes the writes and their locks.
2. **The log never names a program.** Followers, mirrors, feeds and archives repeat no SQL, so the write batch stays as it is, and no stored data needs a migration.
3. **A missing definition is never an error that a client sees.** A message can be lost, and a site's cache of programs is bounded. The site then answers "unknown program" before it takes a lock, and the coordinator sends that part again with the definitions. That costs one round trip, and only then.
4. **The site checks each access against its locks,** as today, a record's own write included. A wrong mask in a program cannot break isolation.
5. **The coordinator does not parse records.** It reads a part's keys only to remember the locks of an aborted attempt.
6. **Every size is checked against the buffer,** once, when a part arrives. The `peer` fuzzer gets the format.
7. Speculation's list of operations is this buffer. `ROLLBACK TO` appends a marker and never rewrites it, because results seen inside the savepoint are still validated.

## Rejected

| Option | Why not |
|---|---|
| Protobuf arenas and fewer fields | The profile's allocator trials gave at most 7%. Parsing and copying remain, three times |
| FlatBuffers or Cap'n Proto | They read in place too, but offsets and alignment would about double a 30-byte record, and the write could not be the log's own bytes |
| Program numbers for each connection | They are shorter, but a part then means nothing outside its connection, and it passes from a gateway through a leader to another. One id for each program of a part costs about 70 bytes a booking and site |
| Log the records, and run them on followers | Every replica and mirror would need the programs, and stored logs would depend on the executor for ever |
