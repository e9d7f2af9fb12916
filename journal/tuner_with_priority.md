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

## Checklist of the tuner's targets

From the simulation, with one seed (101). **A** is the tuner with falling tables on the retry tracker of d9076fd, before that commit was rebased.
**B** is commit 4164bcd. The last figures of real processes are in [targets.md](targets.md).

| Target | Measured | | Verdict and cause |
|---|---|---|---|
| `contended`: 1.67 times the default table | 4,026 / 2,222 = 1.81 | A | Met in the simulation |
| 2.3 times selfish sites | 4,126 / 656 = 6.3 | B | Met. The control changed again (below). Against its former 1,639/s, 2.5 |
| 1.05 times the best flat timeout, 40 ms | 4,026 / 3,886 = 1.036 on A; 4,031 / 3,845 = 1.048 on B | | **Missed.** The best static table that was tried has only 1.052 (4,044 / 3,845), and trials cost the rest |
| Shapes 4001 to 4030: 95% of the better of default and flat on each | 96% or more on 29; 83% on 4001 | A | **Missed on one** (below). Flat means 25 ms on all shapes, and 100 ms on 18 |
| 97% of the best static table on average | 99.0% | A | Met against those tables. The offline search was not run |
| No booking over 30 s, unless its row is saturated | At most 10 s on 26 shapes. 56, 34 and 61 s on 4001, 4011 and 4020. 76 s on 4005 | A | Those three have a standing backlog, and 36 to 67 s under static tables. That their oldest booking goes first was not checked. 4005 was a regression of the retry tracker, and has 11 s on B |
| 10 minutes: 95% of the default table | 98.8% or more on ten workloads, mirrored or not | A, B | Met. The simulation has no `stamped`, `service` or `procedure` |
| Last minute within 5% of the second | 99 to 104% on 19 of 20. Mirrored `corridor`: 92.5% | A, B | **Missed on mirrored `corridor`**, where the default table has 92.0%. Its queue moves the rate by ±10% from minute to minute |
| 20 minutes of `trains`, `sale`, `corridor` | 101%, 103%, 100%. Slowest bookings: 5, 5 and 3 s | A | Met |
| One victim in 95% of deadlocks of two | 40 of 40 in `DeadlockOfTwoSitesHasOneVictim…` | | Met with the default table. **Missed with timeouts under a round trip** ([57 to 66%](tuner_trials.md#what-stayed)), because the notice cannot arrive in time |
| Fairness: 85%, and 80% with a hub | 0.98 on `contended`. `HubSiteKeepsItsShare` passes | A, B | Met. Unequal client counts were not measured again |
| The three demonstrations | `docs/tuning.md` | B | They hold. Short timeouts collapse only without priority |
| Nothing is learned from an outage | `LearnsNothingWhileClientsNeedAnUnreachableSite`, `KeepsItsTableDuringAPartition…` | | Met |
| Every change has a cause | `EveryChangeOfATableHasARow`, and the test of expiry | | Met |
| Local contention leaves the other tables | `ContentionAtOneSiteLeavesTheOtherTables`, `LocalContentionLeavesTheOtherSitesTables` | | Met |
| Mechanisms without a measured gain are deleted | Accepted trials on A: short table 33 of 62, falling table 1 of 1, fair share 19 of 40, level 2 of 64, entry 0 1 of 41, slope 0 of 34 | A | **One remains:** the slope step. It is the only step that changes the table's shape, and at these scales a step needs a gain of 4% or more |

### The tests of 9cc0c6b

| Test | Now |
|---|---|
| The partition of 95 s, 85% from 15 s after it | As it was, against a better table: 4,190/s instead of about 4,000 |
| Selfish sites below 0.5, from 40 to 80 s | Restored. It had been given 400 s |
| Both verdicts of the bias within 120 s; one selfish site's timeout over 300 ms | Restored. The second now holds for every site |
| Recovery from 1 ms: 1.1 times the storm's commits, and a tenth of its aborts | **Only without priority.** With it the bounds are 1.0 and a fifth, from 0.95 and a quarter |

No table that was tried meets the last with priority. The storm commits 1,174/s with 28 aborts each. The short table has 1,215 with 4.9, longer tables
1,157 with 3.2 and 1,095 with 2.1, and a steeper one 1,193 with 7.6. Four times the backoff gives 1,186 with 3.3.

### What changed

**Falling tables.** A waiter blocks others in proportion to its locks, but an abort of one batch loses one round whatever it holds. So the largest
transactions should give up first. Static tables on `contended`, seed 1, entries from 1 on:

| Flat 40 ms | Short table | The same, last entry 1 ms | 40, last entry 1 | **60, last entry 1** | 75, last entry 1 | 100 five times, 30, 30, 1 | 150 falling to 1 |
|---|---|---|---|---|---|---|---|
| 3,953 | 4,044 | 3,975 | 4,054 | **4,194** | 4,080 | 4,126 | 4,046 |

Cutting the short table's last entry loses, so no step leads there, and the falling table is a candidate of its own. It is built from the round trip and
the size of the transactions that time out. Tables may now be monotone in either direction. A backoff of 0.3 or 3 times the usual one gave 4,078 and 4,163.

**Cheaper exploration.** A candidate's trials may cost 0.05% of the commits instead of 0.2%, and wait up to 20 minutes. Both changes together raised
ten minutes of `contended` from 3,927 to 4,026/s. They were not measured apart.

**The selfish control** accepted a step only after 20 s and paused like a cooperating site, so it had 3,000/s from 40 to 80 s. It now decides at one standard
error and does not pause: 755/s. Ratios against selfish sites are again not comparable with earlier ones.

**Expiry.** An independent user ran workloads of 5 to 20 s one after another. Two trials took a switch of workload for their gain, and the table reached 1 ms.
No later load was long enough for a review, so an ordinary outbox relay aborted 17% of the bookings. Relearning costs seconds, so a table now expires after
40 s of timeouts under such loads. Two unit tests cover it; that user's workloads were not run again.

### What failed, and what remains

- **Shape 4001** needs a short entry 0. Default table: 1,720/s; short table: 1,907; the same with entry 0 at 25 ms: 2,094; flat 25 ms: 2,206; tuned: 1,826.
  Steps are not tried while the backlog grows, so flat 25 ms was added as a whole candidate for that case. It lost 25% in its first 5 s, as the rate
  falls there under every table, and was rejected: 1,751/s. It was removed again.
- **The correction for a growing backlog is biased.** It accepted 22 of 25 trials of the short table and 11 of 11 of the default table. A stationary queue at a
  peak looks like growth, and then shrinks by itself. So `sale`, `trains` and mirrored `corridor` have false declines, in which nearly any whole table wins. They still beat the default table.
  A threshold of two standard errors for the growth is the next thing to try.
- **Real processes** at a quarter of the size gave 681 against 501/s on `contended`, on a host with a load of 80. The tuned run fell from 900/s as the host slowed, so that ratio says nothing.

## Long runs and unseen shapes

From `build/simulate_tuning`, at `scale=0.1` unless stated, on the commits of [the checklist](#checklist-of-the-tuners-targets).

Ten minutes (`seconds=600 warmup=60 seed=101`), in commits/s: not mirrored; mirrored. `trains`, `sale` and `corridor` have `scale=0.05`, and
without mirrors they ran for 20 minutes. The others have `scale=0.025`, except `contended` without mirrors. The default table ran for 1.5 to 10 minutes.

| Workload | Default table | Tuned | Tuned: last minute / second |
|---|---|---|---|
| `contended` | 2,222; 2,576 | 4,031; 4,282 | 104%; 103% |
| `interactive` | 1,154; 2,474 | 1,273; 4,064 | 101%; 99% |
| `trains` | 3,148; 4,698 | 3,183; 5,642 | 101%; 104% |
| `sale` | 5,609; 6,042 | 5,987; 6,521 | 103%; 101% |
| `corridor` | 7,528; 8,338 | 7,534; 10,778 | 100%; 93% (92% with the default table) |
| `booking`, `statements`, `two_round`, `orm`, `upgrade` | | 99 to 100% of the default table | 99 to 102% |

On `contended` the tuner has 1.048 times the rate of flat 40 ms, the best flat timeout, and the slowest site has 0.98 of the mean rate.

| Shapes 4001 to 4030, which the tuner was not developed on, from 60 to 120 s | |
|---|---|
| Tuned / default table | 101% on average, and 96% at worst |
| Tuned / the best of the default table, flat 25 ms and, on 18 shapes, flat 100 ms | 99% on average; 96% or more on 29 shapes, and 83% on one |
| Slowest booking | At most 11 s on 27 shapes; 34 to 61 s on three, whose rows are saturated under static tables too |

`tests/tuning/measure_targets.py` compares the tuner with static tables from an offline search, under shifts of load and faults too.
