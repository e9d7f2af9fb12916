# The timeout learner

**Problem.** Find each site's table from measured throughput, within a minute or two, when one window's
noise (2 to 3%) is as large as most changes' effect, and when a site gains by making its neighbours lose.
Current figures are in `docs/tuning.md`. Unless stated, these are from the tuning simulation.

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

## Targets

| Target | Measured | |
|---|---|---|
| 90% of the best table in 120 s (aim 60) | A 20 s average gets there by 27 to 78 s | Met; the aim in 8 of 12 runs |
| 95% in steady state | 96.4 to 99.2% | Met |
| 1.2 times the best fixed timeout | `contended` 1.20 to 1.22; `interactive` 1.06 to 1.09 | **Missed on `interactive`**, where the best table itself is only 1.10 |
| Within 10% in 60 s after a shift | 94.5 to 107% | Met |
| Slowest site 85%; 80% with a hub or unequal clients | 0.89; 0.80 and 0.90 at worst | Met, the hub with no margin. One 25 s sample after repeated restarts had 0.81 |
| Different workloads: different tables, no worse than a shared one | 1 to 8 ms against 67 to 89 ms at 5 locks; total 103% | Met in total, but the interactive sites get 96/s against about 127 |
| Under 2% cost, no drift | At most 0.5% in the named cases | Met. `upgrades` costs up to 3.6% and `hot_rows` 21% |
| Faults do not stop or mislead | 87 to 98% right after them | Met |
| `contended` p99 2 s, nothing past 30 s | 1.7 s, 3.6 s | Met |
| Collapse at 1 ms | 844 against 1,087, with 115 aborts a commit | **A storm, but no collapse** |

The design's model collapses to 93/s at 1 ms and gives 800/s for its best fixed timeout on `interactive`. This
simulation gives 844 and 1,020, and real processes side with it: 840 to 862, and 908 to 940 at 200 ms. Delay
jitter, the direct timeout notice and the customers table were each ruled out; the cause was not found.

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
