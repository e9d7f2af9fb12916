# The recovery job repeated a step that could not succeed

An independent tester (a model) found three ways to keep a recovered site down. No schema change, and no write to a replicated table, commits during a recovery, so an operator could not remove the first two causes.

| Case | Cause | Fix |
|---|---|---|
| Five lost indexes on a column with a default of 2,500 bytes: 54000 | A page of 125 KB of rows needed over 64 MiB of entries, and its size was fixed | The page shrinks after a failure, as that of a global key does |
| A replicated row of 36 MiB at two sites: 54000 | One round read all copies, and a page has at least one row. By the same limit, 8 MiB would suffice at 8 sites. The new row and the saved one also exceeded one transaction | After a 54000 each round reads one site. A large difference is saved in one step, and copied in the next |
| 60 clients that update a global key of 200 rows, 80 to 120 ms apart: 40P01, still after 70 s | A step holds ranges at all sites for several rounds, and each new step starts at the lowest rank | After the first 40P01 its steps rank as schema changes. The same recovery takes 6 s |

The priority starts only after a lost conflict, because it shortens the timeouts of the clients that wait behind a step.
`REINDEX` and the check of foreign keys keep the lowest rank: no site waits for them.

A wrong guess: that the job loses every conflict. Behind a queue of clients for one row at one site, the unchanged job succeeded at its second attempt. The test needs writers that deadlock with it across sites.
