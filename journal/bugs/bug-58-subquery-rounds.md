# BUG-58: a correlated subquery by a global key took two rounds for each row

**Found by** an independent tester (a model).

**How it showed.** 300 outer rows took 656 rounds, and reached the transaction's deadline over a WAN.

**Cause.** The lookup of the key's site is a subquery without inputs. Such a subquery was taken to run only once, so it did not join the shared round of the probes.
The same held for a subquery that uses a routine's argument, and for a correlated WITH query.

**Fix.** `Frame::record_probed_start()` notices that one starts a second time within a chunk of rows. From then on it is probed like a correlated subquery.

**Option rejected.** Deciding by free parameters at compile time would also probe a large subquery over a variable that is constant for the statement, and abandon it for every row.

**Cost.** None. The first row of a chunk still takes its own rounds.

**Tests.** `tests/cluster/sql/test_correlated_subqueries.py`, `tests/cluster/sql/test_nested_subquery_rounds.py`.
