# Trials of one candidate

**Problem.** The tuner of e16a5e8 ([tuner_with_priority.md](tuner_with_priority.md)) lost to its default table on mirrored
`corridor`: 5,380 against 7,830 commits/s after four minutes. Its table moved for seven reasons, of which only two were
measurements, and only those were visible. One of the others, the prior, chose short timeouts because of retries, which short
timeouts cause. It also took steps at 0 commits/s in a partition. Figures are from `simulate_tuning` at `scale=0.1`, one seed,
unless stated.

## What the static tables showed

The former prior against the default table, from 60 to 120 s:

| Workload | Gain | When it shows |
|---|---|---|
| `contended` (5 to 40 s) | +74% | At once |
| `sale`, `trains` | +5%, +3% | At once |
| Shapes 1, 3, 4, 5 | 0 to −1.5%, with four times the aborts | |
| `hot_rows`, shape 2 | −8%, −6% | At once |
| Shapes 8, 12 | +45%, +11% | Equal for 30 s. Then a queue builds under the **default** table |

So slow harm has no fixed direction, and no preset is safe. A queue integrates the difference between two tables, so alternating
windows have the same mean queue and show nothing. Only a step from one table's steady state does.

## Options

| Option | |
|---|---|
| Keep the paired gradient steps, and only delete the prior | Not built. Every trial moves the table, so it needs a pull against noise, and that pull was the prior |
| Paired windows that double in length | Not built: still blind to a queue, and all sites need aligned windows |
| **One candidate without a break, against the time before it** | Chosen. The baseline is free, a bad candidate stops after 2 s, and the view's effects are against the table that it names. Its weakness is drift |

Deleted: the prior, the baseline monitor, the backlog term, the pull towards peers and towards the starting table, the level rule for
a slow site (now a trial), steps of one entry, and the common schedule.

## What went wrong

| First version | Result | Change |
|---|---|---|
| An accepted trial served as the next baseline | From 5 s, it held the recovery, so the next step "gained" 1.6 and the table fell to 1 ms | Measure again for 4 s |
| A whole table stopped at two standard errors | Shape 8's better table lost 17% in its first 2 s: 10,856/s from 60 to 240 s | Tolerate 10% at first, and judge whole tables by the estimate: 11,593 |
| Any site proposed at random | A hub's trial came once in 100 s or never: 0.74 of the mean | Steps wait 2 s longer: 0.84 and 0.91. With a distance of 0.4 for 0.31: 0.91 to 0.96, four seeds |
| Commits overruled the score in both directions | A rise of the load would accept any candidate | A contradiction accepts nothing |
| The search resumed 30 s after the default table had won | 94.8% in the unit test's model of slow harm | 2 minutes, then four times as long |
| Trials resumed 4 s after a fault | `ImpairedLeaderTest` regained 88 to 89% of its rate, where it requires 90% | 30 s, unless contention is heavy |

The wait for the score to recover before a step was not measured alone.

**The selfish control changed.** Selfish sites run their trials at once, and a trial of 20 s then mostly measures the others' changes.
They stayed at the default table: 2,041/s, where e16a5e8's reached 1,595. They now subtract the other sites' gain from their
own, and try only the level. That counts harm to the others as a gain, so ratios against selfish sites are not comparable with
earlier ones. Against 1,595, the tuner's 3,966 is 2.5 times.

## What stayed

**Timeout notices** gain no throughput, but they are what gives a deadlock of two one victim. Of 100 such deadlocks, whose waits
start 0 to 99 ms apart, both aborted in:

| Timeout | 150 ms | 100 ms | 50 ms | 18 ms |
|---|---|---|---|---|
| With notices | 0 | 1 | 34 | 43 |
| Without | 40 | 44 | 40 | 43 |

**The backoff that follows the timeout rate:** 4,030 against 3,988/s on `contended`, with 1.94 against 2.56 aborts a commit. As before,
a site with the tuner off keeps a fixed one.

## Real processes

8 sites of 3 nodes, 200 clients a site, 400,000 rows, commit 7e07eba, from 60 to 120 s, one run each. The clusters of a row ran at the same
time on one 32-core machine and used 25 to 27 cores, so only their ratios count. The mirrored ones ran alone.

| | Tuned | Default table | |
|---|---|---|---|
| `contended` | 3,384 | 2,019 | Selfish: 1,181. In a run of two clusters, flat 25 ms: 3,276; flat 50 ms: 3,366 |
| `corridor` | 6,193 | 6,197 | |
| `sale` | 4,497 | 4,601 | Slowest booking: 18 s and 22 s |
| `corridor`, mirrored | 7,602 | 7,553 | Both fall from 9,000 in the first minute. Tuned, third minute: 7,539. Slowest: 34 s and 31 s |

The target of 1.05 times the best flat timeout is missed. No static table that was tried reaches it: in the simulation, the best of
five sloped tables gives 3,988 and flat 40 ms gives 3,864.

## What remains

- **A declining baseline.** On fresh shape 2030 the rate falls by 1% a second under every table, as a queue grows. The short table would slow that, but
  loses against the time before. The tuner has 105% of the default table there, and 80% of flat 25 ms. Shape 12 is alike, and a rising baseline accepts
  steps without effect. [tuner_backlog.md](tuner_backlog.md) continues this.
- **Bookings over 30 s,** on shapes 2020 and 2030. One group has more demand than it can serve, and its bookings commit nearly oldest first.
  But bookings of quiet groups wait up to 38 s there too. Both shapes have a tariff that all read and a few write. The likely cause, not confirmed: old
  retries keep overtaking the tariff's writer with shared locks, and new readers queue behind the writer.
- With priority, fixed 1 ms timeouts keep 94% of the tuned rate on `interactive`, with 6.6 times its aborts. The test of 0.2.0 required
  1.1 and 10 times, which now hold only without priority.

## The restart test's timeouts

`test_learned_table_survives_a_restart` timed out in 3 of 100 runs with a limit of 40 s. Wrong guess: noise from having only 8 clients; it also failed with 24.
One site had missed the winning trial, and applied the other's result. The test now accepts that as learning.
