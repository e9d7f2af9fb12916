# Admission control, and a slow site

**Problem.** After 10 s at three times the capacity, with 3,000 connections a site, commit ed55474 committed 46 to 67% of a load that it had carried before, for good.
Saturated threads lengthen every transaction, so more locks are held, so more attempts abort, which keeps the threads saturated. Separately, a round trip of 900 ms to one site
left it *suspected* for ever, and the postponed transactions filled every pool: 1 commit/s, against 96/s with the site cut off. Both figures are from a stress study by a model.

## Where transactions wait

| Option | Verdict |
|---|---|
| At the coordinator only | Not built. A speculating transaction has done most of its work by then, and its results would age in the queue |
| At the gateway, before the first round | Chosen for the site's own load. It covers reads and speculation, and a waiter costs nothing |
| Also at the coordinator, for each other site | Chosen for load that lands elsewhere. The gateway does not know a transaction's sites in advance, and limiting all of its transactions would spread one site's overload |

## The signal

The latency of transactions was rejected on paper: one hot row raises all of it. The signal is the work that a thread has done since its event queue was last empty.
The leader pushes it to gateways and other sites only while it is above 5 ms, so an unloaded site sends nothing. The booking path pays two hash lookups.

The figures are from `simulate --overload`: 2 sites of about 480 bookings/s (410 mirrored), 1,000 connections each, five times the capacity. "Capacity" is the best of three small pools.

| Version | Goodput, batches / mirrored | What was wrong |
|---|---|---|
| Least delay in each 50 ms, as in CoDel; target 20 ms | 85% / 85% | The limit fell to the running count, which dips between a batch of replies and the next admissions. Admitted transactions also travel as a convoy, so long turns alternate with idle windows, and the least delay was often 0 |
| Mean over 200 ms, weighted by time; the limit falls from running plus waiting; target 40 ms | 91% / 87% | Twice the needed concurrency |
| The same, with turns of at most 10 ms in the simulated processor | 81% / 83% | A fifth of the attempts aborted |
| Targets of 27, 20, 13 and 10 ms, tuner on, two seeds and two windows each | 84 to 97, 95 to 101, 88 to 102, 84 to 101% | No trend for mirrored runs. I first blamed the limit, but the bad runs had 5 to 10 times the lock timeouts at any target |
| Target 20 ms, tuner off | 100% / 99% | Chosen |

So with the tuner on, some windows of 6 s miss 90%, presumably during its trial of a short table. [The tuner now allows for admission](tuner_backlog.md#overload).

The floor of 32 keeps a machine that is slow for outside reasons from being limited to nothing. Its cost: with two other sites at their floors, a site of 400 bookings/s still had a delay of 100 ms, and its own clients a median of 0.7 s.

**Refusals are late on purpose.** Clients retry at once, so a refusal on arrival would let 3,000 connections spend the gateway's time on parsing. Waiting is free. A refusal takes at least 1 s.
So the backlog of a pool is served, not shed: goodput is at capacity right after a spike, but latency is normal only when the backlog is gone, after about 10 s at a base load of 65%.

**After a spike** the backlog takes equally long to serve in any order, but in order of age it delays every arrival meanwhile. So new transactions go first while the queue shrinks.
At half of the capacity, the median of the arrivals 5 s after the spike fell from 1.5 s to under 0.3 s. The backlog pays: at 65%, the slowest booking takes 4.7 to 6.4 s, against 4.2 to 4.4 s for nine in ten during the spike.
At 65% recovery takes 6 s, of which 5.7 s are the clients' own queue for connections. No server can shorten that while the clients retry every refusal: their queue feeds the spike's arrivals to the pool for 2 s more,
and the 1.3 s of work that arrive meanwhile drain at 35% of the capacity, in 3.7 s. Serving the newest first at all times was rejected on paper: it starves the oldest during a lasting overload.

## Real processes

4 sites on 3 cores of a machine with a load average of 50 to 90, 3,000 connections a site, tuner on. One run each, so differences of 10% are noise.

| Version | Spike | Capacity, batches | Goodput in the spike | Mirrored: capacity, goodput |
|---|---|---|---|---|
| Least delay in 50 ms | 3 times | 5,718/s | 105% | 3,023/s, 92% |
| Mean delay, 20 ms | 5 times | 6,875/s; 7,594/s | 90%; 94% | 3,459/s, 107% |
| The target falls with conflicts | 5 times | 7,546/s | 102% | Not run |

Each carried its base load again afterwards. The second row drifted to 600 to 950 running transactions a site, where 270 suffice: transactions that wait for locks use no processor, so the delay stayed low.
A target that falls with the share of conflicts held them at about 400. Conflicts alone must not limit, or one hot row would queue unrelated transactions.
The tuner accepted a short table during that run, and its timeouts count as conflicts too.

## Background work

Workers ran at nice 0, and their number followed the machine's cores instead of the process's. With nice 5 and a slot for each usable core, on one core a site, the bookings' p99 was 0.66 s beside 16 reports
(the study had 5.2 s), 1.2 s beside an import (2.2 s) and 0.8 s beside an index build (0.9 s), against 0.16 s alone. The target of three times is missed.
Nice 19 was rejected without a test: other processes would starve a scan that holds locks. Not built: a second, smaller limit for large rounds while short transactions run. `import --jobs 3` in place of 32 suggests its effect: a p99 of 0.5 s, and an import that takes 15 s instead of 9.

A later run of the same check, at a load average of 110, had ratios of 1.7 for reports, 1.9 for an index build and 4.2 for an import. The import delayed only the site of its connections.
**Wrong guess:** that the bookings wait for 32 connections' COPY data in each turn of the gateway thread. Two versions ran one slice of that data in each turn, and were removed again:

| Import's ratio, two alternating runs at a load average of 60 to 100 | | |
|---|---|---|
| Unchanged | 7.1 | 4.8 |
| "Run one slice of COPY data in each turn of a gateway thread" | 6.0 | 6.0 |
| "Pause between slices of COPY data beside other clients" | 5.1 | 4.3 |

The pause may help, but not enough, and the noise is as large as its gain. [A later version](background_work.md) found the cause.

## A slow site

The estimate rose by 1 ms a sample, and dropped samples above 1 s. Now it jumps when five samples over 1.5 s are all 50 ms higher. Both conditions are needed: after a pause, many high samples arrive at once.
Above 1 s the site is unreachable. A bound on the time of suspicion was not needed, since lasting suspicion implies high samples. Both leaders' queue delays are subtracted from samples, and extend the timeouts.

Real processes, 4 sites, 400 bookings/s offered, one run each on a busy machine:

| Site 4 | Cut off | 500 ms | 900 ms | 1,100 ms | 3,000 ms | Leader runs 10% of the time |
|---|---|---|---|---|---|---|
| Commits/s | 96 | 401 | 396 | 102 | 100 | 405 |

Seeds 64 and 80 of the simulation missed 90% of the cut-off rate by under 1%, with 4.9 s added. Each rate was a separate sample of about 830 bookings, so their ratio had a standard error of 5%. Every run of a seed now gets the same arrivals and rows.

With a closed loop and a small pool, no policy reaches 90% of the cut-off rate at 300 ms except refusing that site, which would be worse for everybody else.

## Repeats after a lock timeout

Resending the first request in the gateway would need a copy of each request, and would miss statements with two rounds. The session already runs a batch again after a stale plan, so a lock timeout takes that path.
The coordinator sees an ordinary retry. A block whose `BEGIN` was answered in an earlier batch is not repeated: its client has a retry loop. Nor is a schema change, which blocks its tables while it waits.
At the deadline the client gets the last 40P01 instead of 40001, because that names the row and its holder.
