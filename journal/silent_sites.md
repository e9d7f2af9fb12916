# Silent sites and failovers

## The first seconds of an outage

Bookings limited to reachable sites kept 68 to 78% of their rate in the first 5 s of an outage, against a
target of 90%. `simulate_bookings --fault isolate_site` reproduces that in 10 s of CPU: 70 and 78%, with the
rate at a fifth from 0.6 s until the site is unreachable at 2 s. Two kinds of holders cause it.

- **Stalled holders.** Within three round trips, every client that books all sites has a transaction that
  waits for the silent one, and holds wagons at the others.
- **In-doubt holders** of the silent site are far fewer. But a booking that meets one waits through three
  timeouts, and keeps its other wagons meanwhile.

Each row is seeds 1 to 3. A site is suspected after the given silence plus its round trip.

| Rule | Silence | Rate in the first 5 s |
|---|---|---|
| Postpone new transactions that need the site | 300 ms | 76, 72, 76% |
| Also abort a stalled holder when it blocks a request | 300 ms | 91, 83, 89% |
| Also refuse waiters for in-doubt holders, after 800 ms of silence | 300 ms | 102, 91, 98% |
| The same, on suspicion | 300 ms | 104, 95, 101% |
| The same, but abort every stalled transaction | 300 ms | 105, 95, 102% |
| Abort on demand, refuse every waiter | 200 ms | 101, 101, 102% |
| The same | 400 ms | 99, 98, 101% |
| Refuse only waiters with a timeout below 750 ms | 400 ms | 93, 96, 96% |
| The same, without postponing | 400 ms | 91, 94, 95% |
| **Refuse only waiters that hold a lock** | **400 ms** | **95, 98, 95%** |

**Postponing alone gains nothing**: the clients are stalled before any threshold that is safe. It adds
2 points to the rest, because an aborted holder's retry would take its locks again. It also lets a
transaction that arrives during a failover go to the new leader.

**Aborting on demand** costs a round trip and one point, and makes a false suspicion harmless where nothing
conflicts. Aborting every stalled transaction would also abort one whose own size stalls a leader, on each retry.

**A waiter without locks** blocks nobody, and its timeout of 1 s outlasts a failover, so it stays. That costs
3 points. Choosing by the timeout did worse, because retries have longer timeouts.

**The threshold.** `--fault stall_links` holds each link for 200 to 400 ms about every 10 s. With 300 ms, that
caused 48, 0 and 5 aborts with 40001. With 400 ms the runs were identical to those without suspicion. An idle
link had only a heartbeat each 250 ms, which left no room for a retransmission, so every sweep now sends a
message. Suspicion spoils the tuner's trial, like an outage.

Not done: a site that is heard but does not hear is not suspected, and is found after 2 s as before.

**Real processes**, 8 sites on 6 saturated cores, alternating with the release:
`tools/measure_faults --clients 36 --rows-per-site 3600 --repeats 1 --faults partition_site pause_leader`.

| | Release | With suspicion |
|---|---|---|
| First 5 s | 71, 71, 68% | 92, 91, 95% |
| From 5 to 15 s | 97, 92, 90% | 77, 89.8, 91% |
| Seconds until the rate is back | 6, 14, 6 | 14, 1, 1 |
| Longest gap after pausing a leader | 0.81, 0.80, 0.67 s | 0.88, 0.87, 0.91 s |

The second and third rows miss their targets in some runs. The two versions run the same code from 2 s on, and
the machine's other cores were overloaded, but the cause of the 77% was not established. The last row was
repeated with more samples, below.

## The second gap after a failover

A paused leader's site once committed nothing for 1.01 s, although its successor was elected after 0.5 s.
The simulation showed the rate at 3 to 12% from the election until 1.1 s.

- **Retries waited for their own earlier attempt.** Its locks at the other sites stayed until the participant's
  first inquiry, 1 s after the request. A new leader expedited only the delivery of commits. Participants now
  inquire when they hear it. This alone moved the recovery from 1.2 s to 0.7 s.
- **The first requests were dropped.** A follower hears of the winner, and its gateways ask for outcomes and ids,
  before the winner has applied its first entry. They asked again 100 ms later. The winner now keeps them.

| 12 pauses each, 36 clients a site | Release | Both changes |
|---|---|---|
| Longest gap, 8 sites: median, maximum | 0.68, 1.10 s | 0.65, 0.87 s |
| Until the 36th commit, 8 sites | 1.34, 1.43 s | 0.94, 1.18 s |
| Longest gap, 3 sites | 0.66, 0.81 s | 0.62, 0.79 s |
| Longest gap in 24 simulated seeds, 10 clients a site (release: without these two changes) | 0.81, 1.18 s | 0.69, 0.80 s |

What remains is the election timeout, up to 675 ms, and two round trips: heartbeat, inquiry, answer and vote.
A participant could presume the abort from the new leader's first message and save one, but safety would then
depend on the order of messages.
