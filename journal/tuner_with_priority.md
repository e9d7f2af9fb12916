# The tuner beside priority

**Problem.** On `corridor`, `sale` and `trains` the tuner of 0.2.0 lost to its own default table, and its
simulation had not shown it. [learner.md](learner.md) describes that tuner, and [tuner_trials.md](tuner_trials.md) the one that replaced this.
Figures here are from `simulate_tuning` with one seed unless stated, as commits/s at full size.

## Making the failure visible

The old simulation had its own commit protocol, no SQL, no range reads and no popular rows among quiet ones. The
whole-cluster simulation with SQL clients reproduced the collapse in its first run (`scale=0.25`, 0.2.0's tuner):

| | First 5 s | 55 to 60 s | Oldest booking still retrying |
|---|---|---|---|
| `corridor` | 6,269 | 586 | 58 s |
| `sale` | 3,169 | 862, with a table of 1 ms | 60 s |
| `trains` | 1,774 | 1,040 | 57 s |

It costs 0.25 to 0.5 ms of CPU a commit, far more than the old one. The profile is flat apart from the allocator
(22%, hence jemalloc). Scaling clients and rows together keeps the conflicts and divides the cost, but doubles the
noise of a trial at `scale=0.25`. Two things distorted early sweeps:

- One random stream served bookings and network alike, so two tables met different bookings. On a saturated row the
  rate is set by how many of the bookings need it. Each site now draws its bookings from a stream of its own.
- The simulated store copied all rows for each snapshot pin, a third of a run's time.

The generator also found a defect outside the tuner. Where every transaction starts by reading one of a few tariffs,
unrelated bookings were taken for each other's retries and took each other's remembered locks: 400/s against 3,850/s.

Wound-wait, deadlock detection, the one-entry search and the options of [lock_scheduling.md](lock_scheduling.md)
existed only in the old simulation. Commit 9cc0c6b has them.

## With priority, short timeouts win

A victim now keeps its rank and its locks are remembered, so an abort costs little. Static tables on 20 generated
shapes and 5 reference workloads, from 60 to 120 s, as a percentage of each workload's best:

| Table | Mean | Worst |
|---|---|---|
| Default | 94 | 58 (`contended`), 76 (shape 8) |
| Flat 2 ms; 10 ms | 97; 97 | 80; 83 (`hot_rows`) |
| Flat 40 ms | 99 | 88 (`hot_rows`) |
| Flat 150 ms | 97 | 79 (`contended`) |
| 1000, then 15 rising to 45 | 98 | 86 (`hot_rows`) |

Slope matters less than before, and a steep table that reaches 670 ms loses 44% on `contended`. Entry 0 matters
little: 100 ms or less gains 3 to 4% on `sale`, but multiplies the aborts on shape 12 by three to eight.

**The default table stays.** Under light load it fails a quarter as many attempts as a table near 60 ms (1% against
4% for clients that never retry), and `booking` never leaves it. The short table (300, then 25 rising to 55) became a
prior, which the tuner approaches as the time spent in retries grows from 5% to 15%. Time in retries is
the signal because it is zero for clients that never retry.

## What each change gained

| Change | Result |
|---|---|
| Backlog term, entry 0, comparisons, no ageing; before priority existed | `corridor` 3,659 and `sale` 2,599 from 60 to 100 s, where 0.2.0 had fallen below 900. `trains` still decayed, to 903 |
| The backlog term alone, with priority | Nothing measurable: 86% against 85% of the best table over 32 workloads, and 99% against 99% over 13 |
| The same without priority, `scale=0.15`, two seeds | Nothing either. With and without it: `trains` 313, 187 and 312, 204; `sale` 2,573, 2,601 and 2,627, 2,893; `corridor` 7,622, 7,566 and 7,814, 7,561 |
| The prior | `contended` reaches 3,770/s in its second 10 s, against 3,250 |
| Noise from the spread between sites, and a full step only for a repeated gain | Shape 14: 1,121 to 1,171. Shape 8: none |
| Half-size changes where trials are noise, and backoff between lost comparisons | Shape 14: 1,261. Shape 8: 9,623 to 9,844, of 10,388 |
| Counting only attempts with the same keys as retries | Clients that never retry, offered 2,000/s: 4% of attempts failed, now 1% |
| Abandoning a trial when reachability changes | From 5 s with a 20 s partition: 21% of the best table at 68 to 80 s, now over 85% |

So the backlog term is unproven. It stays because nothing else in the score can see a client that is lost for good,
but no workload tried has a table that prevents that and that the first term misses.

## What failed

- **Ignoring the first 0.8 standard errors of a gain** stopped the search. Distances adapt until a gain is about one
  standard error, so that was nearly all of the signal.
- **The prior sustains itself.** Short timeouts cause retries: `booking` at 300 clients aborts 1% of its attempts under
  the default table, and 25% under the short one, which costs 13% of its rate. With a threshold of 3% and one trial, a
  2 s stall of one site (17% in that trial) moved every table there. Trials bring a large load back in 15 s, but a small
  one has too much noise. The threshold is now 5% in two trials in a row. A signal that the table does not affect would be better.
- **A fixed pull of 8% towards the prior** held a noise-free optimum of 100 ms at 131 ms. The pull now grows with the
  noise, and is skipped after a clear gain.
- **Poisson noise** is far too low on a saturated row. On shape 14 one site's gain reached 1.9, "clear" gains came in
  most trials, and the table wandered from 15 to 300 ms.
- **Each site kept its own search state,** so a site that rejoined took other steps than its peers after the same
  trial. The plan now carries that state.
- **An idle site counted as similar to every site,** which is how one site's load lowered all tables to 1 ms. A site
  now changes its table only while its own waits time out, and work at the home site counts as a tenth of a round.

## Fresh shapes

Shapes 1001 to 1030 were run twice against the same static tables, before and after the threshold changed for the
reason above. No constant was chosen from them.

| | Mean of the best table | Below 95% of the better of default and flat |
|---|---|---|
| Threshold 3%, one trial | 98.8% | Shape 1019: 91.8%. The default table won a comparison by chance, and the queue never drained |
| Threshold 5%, two trials | 99.0% | Shape 1008: 94.4%. Shape 1009: 94.96% |

Which shape misses is chance. The other figures of `docs/tuning.md` were measured with the first threshold, and the
prior now moves one trial later. 32 sites and doubled round trips (`--section faults`) were not measured again.

## What remains

On one saturated row the queue integrates every loss. The seconds before the prior moves, and each window with a
longer table, leave clients in the queue that never leave it, so shapes 8 and 12 end 4 to 5% below their best table
although the tuner holds nearly that table. Trials cannot resolve this: such a row commits about ten times a second.
A starting point for more is a signal from the lock table itself, such as the idle time of the hottest rows.
