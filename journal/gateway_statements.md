# A gateway's cost for each statement

## Problem

The `sql` thread was the largest consumer of CPU time for every workload that sends its statements singly. A key statement was built as Protobuf messages, passed through
about 15 coroutine frames, and waited for a timer even when a mirror had its answer. The budget was 105 µs for a `statements` booking without client I/O, and 150 allocations.

## Measure

`gateway_benchmark` runs the workloads on a simulated cluster, and meters only the gateways. Times on a shared machine vary by a factor of 2, so each step was judged by
Callgrind's instruction count, with `--sites 4 --clients 15 --bookings 1000`. The cells are thousands of instructions, and allocations, for one booking.

| Step | `booking` | `statements` | `service` | `procedure` |
|---|---|---|---|---|
| Before | 181, 233 | 482, 552 | 915, 1,033 | 528, 628 |
| Operations stay encoded; a speculated round is answered inside the call | 164, 107 | 392, 254 | 733, 500 | 448, 338 |
| The mirrors' hashed version index ([mirrors.md](mirrors.md)) | | 350, 228 | 689, 475 | 388, 301 |
| One search for a row and its conflicts; batches without coroutines; one definition check; key updates without a list of rows | 156, 100 | 311, 164 | 592, 351 | 348, 259 |
| A `SELECT` of one key without an `Execution`; the unnamed portal is reused | 156, 100 | 310, 149 | 532, 234 | 346, 250 |

On an idle 32-core EPYC machine at 12,000 bookings/s, the `sql` threads took 583 µs for a `procedure` booking at ed55474, and 486 µs at 3b7881a1, after these steps. Each is one run.
At the latter commit `booking` took 179 µs and `statements` 766 µs. `service` took 1,087 µs, and reached only 10,258/s. [sql_thread.md](sql_thread.md) continues from there.

## Decisions

- **The record is the wire encoding of `proto::Operation`.** Protobuf accepts fields in any order, so a statement's constant fields are encoded once and the others are appended.
  A node of cluster version 4 reads the same bytes, so nothing is converted. A second format ([flat_records.md](flat_records.md)) would also save the parse of a speculated operation, which is 3% of the instructions.
- **No second executor.** A single round is built by the operator that an `Execution` would run, and a mirror runs the site's own program.
- **An empty `Task<>` is done.** A function returns one if it did not have to wait, and only its slow path is a coroutine. The caller is the same for both.
- **A definition check is sent once in an attempt.** It is a read, which the attempt locks or validates. An error or a rollback to a savepoint makes the next statement send it again.

## What remains

The budget is missed by a wide margin. In a real node the profile is flat: the kernel has 35% of the thread, TLS 10%, row stores 8%, and no function of the gateway has 1%.
A client's round trip runs several hundred functions once each, after other threads have used the core, so time follows the cache lines that are touched and not the instructions.

`service` and `procedure` exceed 150 allocations. A routine's statement still has a `Request`, two coroutine frames and result messages, and a site program allocates its parameters and its row.
All allocation together is now 8% of the instructions of `procedure`.

## Wrong guesses

- **Huge pages for the executable's text** (linked with 2 MiB alignment, then `MADV_COLLAPSE`): 780 against 779 µs on the `sql` threads of two clusters that ran at the same time. Not kept.
- **Allocations as the cost.** Removing 73% of those of `statements` removed about a quarter of its instructions.
