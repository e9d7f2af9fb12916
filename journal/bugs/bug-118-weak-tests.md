# BUG-118: a flaky test, and gaps in the history checker

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** On 2 cores, `test_reads_need_only_their_site_and_writes_need_all` got 40001 just after a partition healed. The history checker would have passed a duplicated row or a missing stock.

**Cause.** The aborted write's prepare arrives after the heal, and its rows are in doubt until the abort follows; 40001 is then documented. The checker put rows into a dictionary by key, and did not count the stocks.

**Fix.** The test first retries that read, and keeps all its assertions. The checker reports `duplicate_write` and `lost_write` for rows.

**Cost.** None.

**Tests.** Three cases of `tests/cluster/transactions/test_history_checker.py`. The flaky failure was not reproduced again.
