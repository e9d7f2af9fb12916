# The tuner beside a backlog, and under overload

**Problem.** While the queue on a saturated row grows, the rate falls under every table, so every candidate loses against the time before it
([tuner_trials.md](tuner_trials.md)). Commit 344e2b7 extrapolated that growth, but only when it passed one standard error. A stationary queue at a peak passes that too, and then
shrinks by itself, so 33 of 36 such trials were accepted. Separately, goodput during overload fell to 84% in some windows with the tuner on.

Figures are from `simulate_tuning scale=0.1 seed=101`, from 60 to 120 s, as a percentage of the best of four static tables. On saturated shapes, 5 points can be chance.

| Shape | 2030 | 8 | 2 | 1019 | 14 | 12 |
|---|---|---|---|---|---|---|
| Default table | 83 | 78 | 98 | 86 | 97 | 95 |
| Short table | 100 | 100 | 91 | 100 | 100 | 100 |
| The tuner before | 93 | 91 | 95 | 104 | 97 | 96 |
| A: 344e2b7's backlog correction, dispersion by site, falling table, expiry and cheaper exploration | 91 | 99 | 101 | 104 | 93 | 101 |
| B: A with a threshold of two standard errors, the tail, and steps selected by the waits | 96 | 101 | 99 | 94 | 93 | 99 |
| **C: B without any threshold** | 95 | 101 | Not run | 108 | 98 | 101 |

## The correction

**Wrong guess:** that a higher threshold would remove the bias. It did, but on shape 1019 the rate falls by 1% a second, which stays below two standard errors in 10 s. So B rejected the short table three times, by 11 to 13%.

C corrects every trial for the trend, in both directions, and adds the trend's standard error to the trial's. No trend is selected, so none is overstated.

That makes the verdicts honest, but not precise: on shape 1019 the short table slows the decline by 0.2% a second, which no trial of 20 s can see. So beside a backlog the short table wins in case of doubt.
This is a prior, which the tuner of e16a5e8 also had. That one fed itself, because short timeouts caused its signal, retries. Short timeouts do not cause a backlog, and a clear loss still rejects the table, as on shape 2.

## The tail

The measure is the mean age of the running transactions, each capped at 4 s. It needs no histogram in the reports, and a stuck transaction counts before it ends. On shape 8 both tables commit alike for 30 s, while the default one builds a queue.
B accepted the short table there at 25 s instead of 81 s, and the slowest booking fell from 8 s to 3 s. It was not measured apart from B's other changes. The weight of 0.05 is the only one that was tried.

On the shapes whose rows are saturated, the slowest bookings take 20 to 110 s under every table.

## The lock table's waits

| Option | |
|---|---|
| A table from the theory of optimal restarts | Rejected on paper. It needs the cost of a wait to those behind the waiter, and with a nearly constant rate of grants it gives 1 ms or the maximum |
| A table at a quantile of the granted waits | Rejected on paper. The timeouts censor those waits, so it is about the first step of the level anyway |
| **Try only the steps that change 3% of the waits** | Chosen. In 344e2b7's runs, 3 of 139 steps were accepted, and each trial costs up to 20 s |

Its gain was not measured alone.

## Overload

- The score counted only admitted transactions. So a lower limit, which shortens them, looked like a gain. The waiters now count as in flight.
- Then the end of a spike looked like a gain: a step of entry 0 "gained" 58%, as the queue emptied at an unchanged rate. During overload only the rate counts now.
- The dips had been trials of the short table, which may lose 10 to 20% at first. It is no longer tried there.

In 72 s at five times the capacity, four seeds, every window of 6 s has 99 to 105% of the capacity, and 1 to 4 trials complete. That run preceded the second change.

Admission also hid the congestion. Its limit holds the timeouts at 0.5 to 3 in 100 commits, below the 3 that start a search, so 2 of 3 mirrored long spikes had no trial.
For a while the script had more contention and demanded no trial of mirrored runs. It is as it was again, and that threshold does not apply under a limit: 18 of 18 seeds complete a trial and keep their goodput.
**Those trials are noisier than the tuner estimates.** A longer level "gained" from -12% to +5% where 1% of the attempts timed out, and 4 of the 18 accepted it. The cause is probably the limit's own drift.

## Fresh shapes

Shapes 5001 to 5030, against the best of the default table, the short table and flat 100 ms. No constant was chosen from them, but C had been run once on shape 5004.

| | Mean | Worst | Under 95 |
|---|---|---|---|
| Default table | 98.2 | 83.1 | 2 |
| Flat 100 ms | 98.1 | 83.6 | 3 |
| Short table | 98.6 | 93.1 | 1 |
| Tuned | 99.5 | 97.1 | 0 |

The offline search of `measure_targets.py` was not run. It could find better tables.

## Wound-wait

The baseline queues every request by age, and a waiter aborts each younger holder through that one's coordinator. It has half the aborts of the tuned table on `contended`, and 76% of its rate: a young transaction
keeps its locks while it waits for an old one, so 1,900 requests wait instead of 760. On `interactive` it has 82% of the rate, and the lower p99.
