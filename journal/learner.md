# The timeout learner

**Problem.** Find each site's table from measured throughput, within a minute or two, when one window's
noise (2 to 3%) is as large as most changes' effect, and when a site gains by making its neighbours lose.
This is the learner of 0.2.0, and [tuner_with_priority.md](tuner_with_priority.md) has what changed since. Unless stated,
figures are from the tuning simulation of commit 9cc0c6b.

## Learners compared

Commits/s at 200 clients a site, near the end of 200 to 300 s. The best static tables give 3,778 and 1,120.

| Learner | `contended` from 5 ms | from 5 s | `interactive` from 5 ms | from 5 s |
|---|---|---|---|---|
| One site changes one entry, keeps it if throughput rose | 2,340 to 2,358 | 189 to 204 | 897 to 904 | 272 to 334 |
| Paired joint trials, step in proportion to the gain | 3,727 to 3,789 | 1,210 to 3,760 | 979 to 1,005 | 427 to 1,055 |
| + windows as long as the timeouts, large level trials of long tables, annealing | | 3,764 to 3,786 | 981 to 1,048 | 1,036 to 1,054 |
| + distance adapted to the noise, in place of annealing | 3,745 | | 1,088 | 1,087 |

From 200 ms the one-entry search ends at 2,775 to 2,835 and 1,014 to 1,026: where it started. With only
solo trials, the bias alone gives 3,324 where selfish sites give 1,072; joint trials then give 3,710.

## What went wrong

- **Long tables misled their own trials.** A wait keeps its timeout, so a 2 s window after 5 s timeouts
  mostly measures the previous window. Four runs in eight were still far off after 120 s.
- **One learning rate does not fit.** `interactive` varies by 15% over all sensible tables, and `contended`
  by that much for a factor of two. Annealing helped little. Measuring steps in standard errors and adapting
  the distance did, and removed constants. Doubling the settling time added 0.4%; halving it cost 3%.
- **Flat regions let the table wander**, to 1.2 s at a fixed offered rate. Lengthening steps are now capped
  and light contention pulls towards the default. Exploring still cost clients that never retry up to 2.2%
  until changes under light contention were halved.
- **A returning site was as harmful as a selfish one.** After a partition its stale 5 s table held the cluster
  at 1,600 to 2,340/s, and 5% message loss spread the sites to 0.35 of the mean. Adopting the peers' table
  after a missed trial gives 3,340 to 3,490/s and 0.96.
- **Fairness.** A shared table leaves a hub at 0.59 of the mean. Weights of slowdown^2 gave 0.79 and
  slowdown^6 gave 0.81, with slower decay 0.83. Joint trials keep the exponent 2, for less noise.
- **Ageing by retry count** (15% a retry) costs 7% on `contended` for p99 1.8 s. Ageing relative to the site's
  usual retry count gives 1.7 s inside the 2% that the whole tuner costs.
- **Backoff is not learned.** 0 to 150 ms are within 4% at the best table, and 300 ms is best at 800 clients,
  so it follows the timeout rate. Entry 0 is not learned either: 2 s beat 5 ms by 2%, with a quarter of the aborts.

## Hot rows: the loss was ageing

`hot_rows` lost 11 to 21% against the default table. Exploration was the first suspect, and is the smallest
part. Commits/s from 60 to 200 s, one seed, with each mechanism switched off in turn:

| Default table, and | Commits/s | Slowest booking |
|---|---|---|
| Nothing | 5,074 | Never finishes |
| Learning, no ageing | 5,124 | Never finishes |
| Ageing | 4,667 | 14 s |
| Ageing and trials that are not applied | 4,528 | 18 s |
| Ageing and learning (four seeds) | 3,702 to 4,217 | 45 s |
| Ageing at a quarter of the rate | 4,967 | 19 s |
| Ageing by a factor of at most e; at most e^2 | 5,055; 4,480 | Never finishes; 45 s |

Ageing took 1 + timeouts per commit as the usual retry count. Here 3% of the bookings need a hottest row and
have nearly all the retries, so the mean is 0.25 and that row's whole queue aged to 5 s, while holding the
next hottest rows. The mean retry count of the attempts that are retries is the same number if failures are
independent, and describes the queue if they are not. Four seeds, with learning; the default table gives 5,094:

| Usual retry count | Commits/s | Slowest site / mean | Slowest booking |
|---|---|---|---|
| 1 + timeouts per commit | 4,071 | 0.93 | 45 s |
| Or the retries' mean, up to 20 | 5,021 | 0.56 to 0.77 | 39 s |
| **Or the retries' mean, up to 6** | **5,086** | **0.90 to 0.95** | **16 s** |
| The first, with noise estimated from the spread of the sites' gains | 4,354 | 0.87 to 0.95 | 26 s |
| The third, with that estimate | 5,048 | 0.91 | 18 s |

`contended` is unchanged (3,702 and 3,720, p99 1.67 s). Seeds 101 to 108, from 60 to 150 s, give 4,258 before,
5,045 after and 5,104 with the default table. The gains' spread is about twice the Poisson estimate on `hot_rows`
and equal to it elsewhere, but correcting it added nothing once ageing was fixed. One seed in eight still ends
5% low: while the queues first fill, throughput falls, so the first window won three slope trials in a row.

`upgrades` now costs 1.0 to 1.3%. Of that, 0.8% is the backoff that follows the timeout rate; a site with
`mode=off` runs no trials and keeps 20 ms.

## Why `interactive` differs from the model

The model collapses at 1 ms and its table gains 1.29 over a fixed timeout; this system does neither. Backoff
(0 to 150 ms: 1,010 to 1,021 at a fixed 200 ms), the direct notice (1,002 without) and the home delay (no effect)
do not lift the fixed timeout, and the grant order is FIFO in both. **The workloads differ.** The model draws every
row from one pool of 2,000. The reference workload takes a customer first, then slots and wagons from their own
tables. The total conflict probability is equal, but the row that is held longest conflicts only with other
first rows, whose waiters hold nothing. That is the load control which a table would otherwise supply. Swapping the
workloads swaps the results:

| Commits/s | 1 ms, no backoff | 1 ms, backoff 30 ms | Best fixed | Best table | Ratio |
|---|---|---|---|---|---|
| Model, one pool (its README) | 93 | 563 | 800 | 1,030 | 1.29 |
| This simulation, one pool (`common_pool=2000`) | 266 | 605 | 794 | 997 | 1.26 |
| Model, changed to three tables | 830 | | 1,019 | 1,118 | 1.10 |
| This simulation, three tables | 849 | 902 | 1,020 | 1,120 | 1.10 |

The customers table had been ruled out wrongly: removing its conflicts (732/s at 1 ms) keeps the first row
harmless, so it shows nothing. With one pool, a client that spins on a busy row keeps retaking its earlier rows, and those
abort transactions that are about to finish. The remaining difference in depth, 93 against 266, is not the local
hop or the retry pause (the model gives 127 to 158 in a shorter run with either changed) and was not pursued.
The demonstration runs the reference workload as specified, so it stays as it is.

**No table reaches 1.2 on the reference workload.** Around the best one (1,121 in 200 s), each of entries 1 to 8 times
0.3 or 3 gives 1,107 to 1,128, and tables that are not monotone 1,104 to 1,124. Backoff of 0, 15, 50, 150 and
400 ms gives 1,127, 1,127, 1,121, 1,101 and 1,037, and none at all costs 65% more aborts. Granting to the waiter with
most locks gives 1,122, and to the oldest 1,111. Nothing was changed.

## Fairness

**A hub** was worse than its recorded 0.80: 40 s averages ranged from 0.62 to 1.03. It needs a level about 0.35
above its peers', which solo steps of 0.03 build too slowly against the decay. Exponent 10 gave 0.84 to 0.88
and half the decay 0.80 to 0.91. A site's slowdown is far less noisy than a gain, so a site now raises its level
by half of its disadvantage in every trial. From 150 to 250 s, four seeds:

| Weight | Hub / mean | Total | Total if site 1 of `interactive` has 200 ms of think time |
|---|---|---|---|
| 0 | 0.70 to 0.91 | 2,996 | 894 |
| 0.5, on slowdown alone | 0.91 to 0.95 | 2,990 | 812 |
| 0.3, and only with more timeouts than its peers | 0.88 to 0.93 | 2,997 | |
| **0.5, likewise** | **0.91 to 0.93** | **2,992** | **885** |

With `hub_share=0.8`, or one site of 600 clients among sites of 50, the slowest site gains 0.02 to 0.08 for 1.2% of the total.

**Mixed clients.** Fairness weights equalised time per round across all sites. A one-batch round carries eight
rows' waits, so those sites looked slow and the search took a quarter from the others. Slowdown is now relative
to similar sites. The settling time is weighted by clients, because the mean over commits ignored the slow sites.

| Four seeds | Total | Site 1 (statement by statement) |
|---|---|---|
| Best shared table | 1,878 | 127 |
| Before | 1,922 | 99 |
| Settling time alone | 1,963 | 104 |
| Similar sites alone | 1,876 | 119 |
| **Both** | **1,895** | **119** |

This gives up 1.4% of the total for 20% at half the sites. The best of 16 static pairs of tables that leaves neither
kind worse off gains 1% (130 and 344 a site, against 129 and 341), which is less than exploration and ageing cost.

## A rise in load is sometimes followed slowly

Three seeds had hidden a tail: 40 to 60 s after 50 clients become 300, 4 of 36 seeds were below 90% of the best
(mean 3,790) before the changes above, and 6 of 36 (mean 3,745, standard error 30) after them. At 50 clients the
table becomes flat. On a flat table a negative slope or a lower entry is projected to a small change of level, and
wins as such, so the search follows it slowly and does not regain the slope. Nothing tried was kept:

| Attempt | Mean | Below 90% |
|---|---|---|
| Reset the distances when latency grows by half | 3,762 | 3 of 16 |
| Reset the whole search then | 3,768 | 1 of 16 |
| That, and distances grow while a direction wins | 3,732 | 2 of 16 |
| A minimum slope of 0.08 an entry (costs `hot_rows` 2%) | 3,785 | 3 of 36 |

## Targets

| Target | Measured | |
|---|---|---|
| 90% of the best table in 120 s (aim 60) | A 20 s average gets there by 27 to 88 s | Met; the aim in 10 of 12 runs |
| 95% in steady state | 97.5 to 99.0% | Met |
| 1.2 times the best fixed timeout | `contended` 1.20 to 1.22; `interactive` 1.07 to 1.09 | **Missed on `interactive`**, where the best table is 1.10. The model's workload gives 1.20 to 1.23 |
| Within 10% in 60 s after a shift | Smaller hot set 105 to 107%; more clients 81 to 96% | **Missed in one run of six** after more clients |
| Slowest site 85%; 80% with a hub or unequal clients | 0.93; 0.91 and 0.91 at worst | Met |
| Different workloads: different tables, no worse than a shared one | 16 to 46 ms against 71 to 100 ms at 5 locks; total 98.5 to 101.1% | Equal in total; the interactive sites get 117 to 124/s against 129 |
| Under 2% cost, no drift | At most 0.5% in the named cases | Met. `upgrades` costs up to 1.3%, and `hot_rows` 1.2% on average and 5% at worst |
| Faults do not stop or mislead | 85 to 99% right after them | Met |
| `contended` p99 2 s, nothing past 30 s | 1.7 s, 3.8 s | Met |
| Collapse at 1 ms | 844 against 1,085, with 115 aborts a commit | **A storm, but no collapse** on the reference workload |

Real processes agree on the last: 840 to 862 at 1 ms, and 908 to 940 at 200 ms. All real figures predate the
changes to ageing and fairness.

On real processes `contended` from 5 s passes 3,000/s after 30 to 50 s. `interactive` from 1 ms is slower than
in the simulation: 940 to 1,023/s at 80 to 100 s, and still rising. Its best static table was not searched there.

## Where timeouts lose

| Best backoff for each | Tuned timeouts | Wound-wait | Detection after 100 ms |
|---|---|---|---|
| `booking`, 300 clients | 17,180/s, p99 390 ms | 17,000/s, 357 ms | 16,933/s, 405 ms |
| `contended` | 3,700/s, 1.7 s | 3,530/s, 1.4 s | 199/s, 28 s |
| `interactive` | 1,095/s, 6.6 s | 865/s, 4.3 s | 137/s, 35 s |

Timeouts win on throughput and lose on the tail everywhere, and need up to a minute after a change of load, where
wound-wait needs only a good backoff. Detection fails because thrashing comes from queues, not from cycles: at
5 s only a tenth of the waits are in one.
