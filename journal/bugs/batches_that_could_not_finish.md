# JOB-9, USR-1, USR-2, USR-3: jobs and expiry repeated a batch that could never finish

**Found by** two independent testers (models). A rewrite that enlarges rows got 54000 (JOB-9). With a trigger that takes a round trip, a partitioned statement reached its deadline for ever (USR-1),
and expiry held locks for 25 s at a time (USR-2). About 50 rows that needed a lost site ended each pass of expiry (USR-3).

**Cause.** A chunk had a fixed size. Expiry halved a batch only after its deadline, forgot that, and ended a pass after 100 aborts.

**Fix.** `BatchSizer` quarters the size after 54000, the deadline, or too many rounds. A partitioned statement returns the chunk to its spans, in a step that checks that its token is unused. Expiry keeps the size of each table,
and passes over a row that aborts, as over a protected one. A staged load had the same limit with a large generated column, whose size its chunks now include. That costs a second evaluation of such columns.

| Signal for "too slow" | Result |
|---|---|
| The deadline alone | Each wrong size holds its locks for 25 s |
| A fixed time | A loaded machine, or a subquery that costs every chunk the same, would shrink chunks to one row |
| **Rounds beyond those of a single row** | Independent of load, and it predicts whether twice the size fits |

**Not done.** These transactions do not speculate, so each row with such a trigger still costs a round trip. Expiry overlaps eight transactions of a table, and a partitioned statement 16 of a site.

**Test.** `test_job_batch_sizes.py`.
