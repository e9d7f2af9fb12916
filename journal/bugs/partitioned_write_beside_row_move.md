# A partitioned statement changed moved rows twice

`remove-site --move-to` gives rows another key, and a partitioned `UPDATE` visits each site's keys in order. A row that moved
from a visited range to an unvisited one was changed twice, and one that moved the other way was missed. The statement still succeeded.
An independent tester (a model) saw 391 of 400 rows changed in one run, and 138 of 1,200 changed twice in another. No release had the bug.

The two features were written at the same time. The move waited for a table's pending change, but a partitioned statement leaves no mark in the catalog.

| Option | Why |
|---|---|
| The statement fails if a step finds a draining site | Rejected: it leaves a half-done `UPDATE`, and misses a drain that starts and is canceled between two steps |
| **The move waits for these jobs at every site, and none starts while a site drains** | Chosen. The job's creation checks the catalog's version, so it either precedes the drain, which then finds it, or is planned again and gets 55000 |

An online rewrite and an index build have no such gap. The move waits for a pending rewrite, and a moved row is an ordinary write, which maintains an index that is being built.

The test is `test_rows_of_a_retired_site_are_changed_once`, for all three kinds of job. No simulation combines a partitioned statement with a move.
