# BUG-120: bulk inserts into a table without a key blocked each other

**Found by** a developer (a model), in a benchmark. The cause and the fix come from [the unreleased work](../unreleased_work.md).

**How it showed.** One of eight concurrent COPYs got 40P01, although their rows could not conflict. Eight processes behind a barrier repeated it in 2 of 25 rounds.

**Cause.** A hidden key was the statement's microsecond, a row counter and random bits. Two statements of one microsecond interleaved their keys, and each chunk locks the range of its keys.

**Fix.** The random bits are drawn once for a run of keys, which counts up from there. A site of another release generates other keys than the gateway predicts, and locks them one by one.

**Cost.** None.

**Tests.** `RowIdTest` in `tests/unit/sql_site/encoding_test.cc`, and `tests/cluster/upgrades/test_rolling_upgrade.py` for mixed releases. The concurrent COPYs were not run again.
