# When to lock, and whom to serve first

**Problem.** `booking` at 300 clients a site has a limit of 21,400/s with no contention, and reached
16,300/s in the tuning simulation: 35 ms of waiting for wagons in each 147 ms. The aim was 18,000/s.

Figures are from `build/simulate_tuning` with static tables, one seed, 10 to 16 s, so differences
under 1% are noise. The options are in `tests/tuning/scenario.h` of commit 9cc0c6b.

## When each part starts

A part is delayed by a share of (the round's longest round trip - its own round trip).

| Home share | Remote share | `booking` /s | p99 ms | `contended` /s | aborts a commit |
|---|---|---|---|---|---|
| 0 | 0 | 16,302 | 443 | 3,235 | 2.99 |
| 0 | 1 (nearer sites later, votes arrive together) | 16,162 | 431 | 3,206 | 2.92 |
| 1 (home rows last) | 0 | 16,254 | 430 | 2,999 | 1.76 |
| 1 | 1 | 16,654 | 387 | 3,165 | 1.60 |
| 0.35 | 0 | 17,111 | 362 | | |
| **0.5** | **0** | **17,202** | **354** | **3,422** | **1.90** |
| 0.65 | 0 | 17,016 | 375 | | |
| 0.5 | 0.5 | 17,265 | 347 | 3,451 | 1.83 |
| 0.5 | 1 | 17,228 | 350 | 3,482 | 1.79 |
| Remote parts only after the home part has its locks | | 13,206 | 681 | 3,089 | 5.26 |

Both published ideas gain nothing, and the point between them does. When a home and a remote
transaction want one row, locking home rows first makes the remote one wait up to a round trip, and
locking them last does the same to the home one. At the midpoint either waits at most half as long, and
does so half as often. Arrivals at all sites also coincide, so orders agree and fewer cycles form.
Delaying remote parts adds under 2% and would complicate probes and leases, so only the home part waits.

## Other ideas, each by itself

On top of home share 0.55 and remote share 0.75; `contended` also with the direct notice.

| Idea | `booking` (17,248) | `contended` (3,642) | Verdict |
|---|---|---|---|
| Tell the other participants of a timeout directly | 17,323 | 3,235 to 3,434, without any delay | **Kept** |
| Grant to the waiter with most locks | 17,107 | 3,596 | No gain |
| Grant to the oldest | 17,225 | 3,235 to 2,710, without any delay | Harmful |
| Grant to the most retried | | 3,130 | Harmful |
| Grant to home parts, which hold briefly | 17,352 | 3,462 | Loses more than it gains |
| Take all free rows before waiting for one | 17,253 | 3,666 | No gain |
| Admit 150 of 200 clients | | 3,589, p99 1.8 s from 2.2 s | See below |
| Admit 100 | | 3,385, p99 1.3 s | |
| Timeouts grow 15% with each retry | | 3,394, p99 1.8 s | See `learner.md` |

**Admission** never raised throughput once the table was tuned: short timeouts at low lock counts are
already the load control. It does shorten the tail under heavy overload (800 clients a site, limit 250:
4,048/s and p99 4.8 s, against 3,912/s and 11.2 s), but costs `interactive` 11% there and 20% at 200
clients with a limit of 100, and it delays transactions that conflict with nothing. A controller that
sets the limit from observed conflict was therefore not built, and the limit was removed from the
coordinator. It is the first thing to try if tails under overload matter.

## On real processes

Both kept changes together against their parent commit, 8 x 3 nodes on an otherwise idle 32-core
machine, alternating, tuner on, 15 s measured:

| | Before | After |
|---|---|---|
| `booking`, 300 clients, commits/s | 15,056, 15,306, 15,100 | 15,942, 16,287, 16,399 |
| p99 ms | 496, 464, 474 | 439, 418, 418 |
| `contended`, 200 clients, commits/s | 3,099, 3,149, 3,061 | 3,477, 3,510, 3,534 |
| p99 ms | 2,011, 2,008, 2,038 | 1,685, 1,721, 1,682 |

## The miss

18,000/s was not reached: 17,200/s in the simulation. A remote row is held for a whole round trip,
because only the coordinator can decide, and each wait lengthens the waiter's other holds. By
arithmetic the first costs about 12 ms a booking and the second doubles it. Not tried: giving up home
locks while votes are overdue (estimated at 1 to 2%), and treating the wagon's blind assignment as
commutative, which would remove the contention but is no longer two-phase locking of that row.
