# Trials while a backlog grows

**Problem.** While the queue on a saturated row grows, the rate falls under every table, so every candidate loses against the time
before it ([tuner_trials.md](tuner_trials.md)). On shape 2030 the short table was rejected three times, although it is 37% better than
the default. Figures are from `simulate_tuning scale=0.1`, from 60 to 120 s, one seed, as a percentage of the best of the default table,
flat 25 ms and flat 100 ms. On saturated shapes, differences of 5 points can be chance.

## Changes, on commit b6757cc

| Shape | 2030 | 8 | 2 | 1019 | 14 | 12 | 2005 | 2020 |
|---|---|---|---|---|---|---|---|---|
| Before | 80.2 | 73.2 | 93.1 | 96.7 | 88.2 | 99.8 | 97.7 | 104.0 |
| A: extrapolate the backlog's growth | 99.0 | 88.6 | 93.1 | 109.7 | 84.7 | 99.8 | 97.7 | |
| **B: A and four small changes** | 102.1 | 90.7 | 94.1 | 97.6 | 95.0 | 98.9 | 98.0 | 94.3 |
| B without the wait for the score to recover | 101.8 | 90.7 | 90.1 | 99.3 | 92.1 | 95.6 | 97.4 | 94.3 |

A also excludes the backlog from a site's slowdown, and weights the settling time by clients. The four changes of B were not measured alone:
shorter steps come first; a whole table may lose 20% at first, instead of 10%; the proposer tells all sites that the backlog was growing;
and a step does not repeat the trial of a default table that lost by over 15%.

On fresh shapes 3001 to 3030 the gain is far smaller: from a mean of 99.3 with two shapes under 95 (93.3, 94.8) to 99.7 with one (91.5).

The new order of steps made `ContentionAtOneSiteLeavesTheOtherTables` fail, and exposed a defect. The baseline's dispersion used one rate for all sites,
so unequal sites looked like noise: a noise-free gain of 12% had a standard error of 6.6%. It now uses each site's rate.

## Retries on another connection

The next figures were from this tuner on commit 4d382d6, which has a new `RetryTracker`. Four fresh shapes are slower there under
static tables. All four read a shared tariff first and retry on another connection. The tracker is the likely cause; this was not bisected.

| Commits/s | 3006, default table | 3010, default table | 3029, default table | 3005, flat 25 ms |
|---|---|---|---|---|
| b6757cc | 2,275 | 2,936 | 1,701 | 5,130 |
| 4d382d6 | 504 | 1,809 | 1,078 | 2,539 |

The tuner's two large misses are among them: 75 on 3006 and 64 on 3029, where B had 107 and 109. On 3029 it rejected the short table twice and kept the default.
On commit 350a614 the four are still slow, and the miss has moved: 110 on 3006, 107 on 3029, and 77 on 3010.

## 1.05 times the best flat timeout

Wrong guess: that the best table never falls. Static tables on `contended`, in commits/s over 30 to 45 s:

| Entries from 1 on | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Flat 25; 40; 60 | 3,809; 3,944; 3,848 | 3,789 (40) | 3,852 (40) |
| The short table | 4,053 | 3,881 | 4,006 |
| 60 seven times, then 1 | 4,177 | | |
| 18, 50, 100, 100, 70, 60, 20, 1 | | 3,983 | 4,033 |
| One slope step down from the short table, if it could fall: 110, 78, 52, 34, 24, 16, 11, 8, 23 | | 3,718 | 3,768 |

Rising and falling tables both beat flat ones, probably because either gives a deadlock one victim. The best falling ones reach 1.05 to 1.06, before
exploration's cost of up to 2%. A slope step does not reach them, and a falling preset (50 six times, 35, 15, 5) is 4 to 7 points behind the short table
on shapes 2030, 8, 14 and 1019. So tables stayed monotone, and the target was missed. [A later attempt](tuner_with_priority.md#what-changed) allows falling ones.

## What remains

- On mirrored `corridor` a trial of the default table ran for 15 s at 542 s. Its queue made the tenth minute 84% of the second, still 114% of the default table's rate.
- With one hub site, one of three seeds leaves the hub at 0.83 of the mean.
