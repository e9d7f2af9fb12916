# The SQL thread's time, and what ORMs send

## Problem

At 12,000 bookings/s the `sql` threads took half of all CPU time of `statements --mirrored`. The required figures for all threads are 950 µs, 1,350 for `service` and 470 for `procedure`.
**All three are still missed.**

Unless stated, a figure is one run of `tools/benchmark --rate 12000 --warmup 10` on an idle 32-core EPYC machine with 400,000 rows a site. It is the threads' time in 7 s of the steady state,
in µs for each booking. The benchmark's own figure includes the start of the connections, and is 60 to 95 µs higher. The `mirror` thread varied by 30 µs between runs that did not change it.

## Changes

| `statements` | `sql` | `replica` | All | Wake-ups of `sql`, `replica` | p50, p99 in ms |
|---|---|---|---|---|---|
| 3b7881a1 | 766 | 442 | 1,510 | 3.0 | 146, 332 |
| TLS records, on another machine and with other changes in between | 723 | 425 | 1,429 | 3.5, 2.3 | 142, 321 |
| And read positions on ticks | 733 | 373 | 1,358 | 3.6, 1.6 | 139, 325 |
| And each turn of `sql` on a tick of 1 ms. Not kept | 610 | 373 | 1,221 | 1.2, 1.6 | 155, 719 |
| Or one `sql` thread instead of two. Not the default | 596 | 360 | 1,218 | 0.6, 1.5 | 142, 322 |

| `procedure` | | | | | |
|---|---|---|---|---|---|
| 3b7881a1 | 486 | 530 | 1,290 | 1.6 | 132, 337 |
| TLS records, likewise | 461 | 487 | 1,205 | 1.8, 2.2 | 131, 305 |
| And read positions on ticks | 443 | 412 | 1,116 | 1.7, 1.5 | 133, 314 |
| And a tick of 2 ms. Not kept | 442 | 438 | 1,164 | 0.9, 1.5 | 137, 327 |

**TLS records.** OpenSSL's record layer, its buffers and its BIOs were 12% of the thread. After the handshake, `net::TlsRecordLayer` now frames the records and calls OpenSSL's cipher, and the session is freed.
Nettle's AES-GCM takes 0.12 µs for 90 bytes against OpenSSL's 0.37, but 9.5 against 5.7 for 16 KiB. That did not justify a second library. TLS 1.2 stays with OpenSSL.

**Read positions.** Each speculating transaction woke the leader and both followers for a confirmation. A gateway now sends one request for each tick, if the transactions that wait for it usually commit at other sites.
It learns that for each first statement, so another application on the same node is not delayed. The request goes out between two ticks, because the commit would wait for the second anyway.

**Ticks for the thread** save 120 µs, but each of a booking's ten statements waits for one. In a closed loop the rate fell from 14,303 to 14,014/s.
**One thread** saves more at no cost in latency, at 89% of its core. `service` needs two, and a connection cannot change its thread.

## Wrong guesses

- **That wake-ups explain the gap to `gateway_benchmark`,** which needs 95 to 125 µs with warm caches. One costs 46 µs, and with almost none the thread still takes 596 µs. `procedure` gained nothing from half as many.
  Callgrind's model has a miss in the first-level instruction cache for every 17 to 21 instructions, and no function above 4%. That asks for less code on the path, which no local change gives.
- **That system calls could be saved.** A round trip already has one `recv()` and one `send()`.

## The thread by cause

Shares of `perf` samples with call graphs, at 1,000 bookings/s for each of three sites on a loaded machine.

| Cause | `statements` | `service` | `procedure` |
|---|---|---|---|
| `send()`, with the client's wake-up | 18% | 25% | 6% |
| `epoll_wait()` and the thread's own wake-ups | 12% | 12% | 9% |
| TLS | 5% | 5% | 2% |
| Speculation, of which about half is reading rows | 23% | 21% | 28% |
| Bind, plans and building operations, or PL/pgSQL's own steps | 14% | 12% | 23% |

Nothing is replayed as the list of operations grows, and no single step above is worth 3%. Checking a table's version is 3%, but a cache would be outdated by each new view, every 4 ms.
The function of `procedure` uses the result of its lookup and of each slot's update, so it takes five or six local rounds and is no batch.

**Filling one thread before the next was not built.** Two event loops could share a thread until its use exceeds a threshold. But at 12,000/s one thread for each site needs 585 µs a booking, against 731 for two,
and so 91% of its core: p99 rose from 537 to 710 ms (one run each, 4 s after 5 s of warm-up). Any safe threshold would start the second thread at this load, and below it the cores are idle anyway.

## What ORMs send

A Django-like transaction with identity and uuid keys, deferred foreign keys and triggers already took one round trip. These did not get what prepared statements get:

| Case | Before | Now |
|---|---|---|
| An inlined interval | Parsed and planned each time, with its triggers' bodies: 13% of the thread for one statement in 21 | That literal stays in the cached text |
| `WITH`, `GROUP BY`, `DISTINCT ON`, `E'...'`, or literals after a window's or subquery's `ORDER BY` | Planned for each value | Only the clauses that are compared with a key keep their literals |
| An unnamed statement with inlined values | Likewise | Normalized for the Bind that follows its Parse. Any later use gets the original text |
| `SELECT` by a uuid or an email, outside a writing transaction | Two round trips, or one for a home row | One, or none for a home row |

The last one guesses the row's site from the mirror of the key's entry. A row that it finds needs no proof, because the key is unique. A row that another condition rejects costs a third round trip.
Writes still ask the entry: their zero rows would have to be validated. Asking all sites at once was rejected, because it costs eight reads and needs every site.

`framework --mirrored --protocol simple --clients 50 --rows-per-site 200000` committed 1,971/s, which is **57% of its ceiling** of 3,431. Its p50 was 166 ms against a round trip of 117, and it retried 5.9% of its bookings.
It takes 9,400 µs a booking (`sql` 3,960, `replica` 2,670, mirrors 2,100), so that rate used 19 of the 32 cores, and the ceiling would need 32.
Each of its six `nextval()` calls is a transaction with a confirmation of the leadership, because a site's values rise across its nodes. Values that a gateway caches would avoid those, and break that promise.
