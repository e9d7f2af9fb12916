# An independent check of 0.4.0

An independent tester (a model) listed the promises of the manual, and recorded clients under faults with `tools/check_history local` at 3b2c6ce6: 8 sites with 300 booking clients each, on one busy 32-core machine.
Each row is one run. None averaged 12,000 bookings/s.

| Run | Seconds | Bookings/s, faults included | Result |
|---|---|---|---|
| `standby`, all 15 kinds of fault | 215 | 7,483 | No anomaly |
| No survival, `--change-sites` | 167 | 9,713 | No anomaly |
| A rolling upgrade from ed55474 | 169 | 8,273 | No anomaly |
| `voters`, 8 kinds of fault | 97 | 4,001 | No anomaly |
| `voters`, `--change-sites` | About 460 | Not recorded | **Failed**, and its history was not checked: a site's retirement took 437 s, and the tool's wait of 60 s expired |

Jobs ran only on small clusters, beside region faults, feeds and backups. That found [a restore that omitted acknowledged transactions](bugs/restore_stopped_before_open_intents.md).
After its fix, none of 67 restores omitted one. Power loss, `--step-fault`, the tuner and access control were not checked.

## Open: retiring a site with `voters`

With `voters` at 80 to 120 ms, `remove-site --move-to` falls to 0.8 rows/s without any fault, where a cluster without survival moves 2,000 rows within 5 s.
A batch halves whenever it takes longer than `max_batch_duration`, 1 s. With `voters`, the round trips of even one row take longer, so the batch stays at one row.
The limit should apply to the time beyond that of the smallest batch. No row is lost.
