# K-8: sites evaluated one condition differently while their `tzdata` differed

**Found by** a review of the project's records. It is the remainder of [an earlier bug](zone_rules_cached_for_ever.md), and the manual admitted it.

**How it showed.** One of two equal rows matched a condition, because the two sites had different rules for its zone.

**Fix, in part.** An operation has the gateway's checksum of each zone that the gateway knows it to use: the session's, and the constants and parameters of `AT TIME ZONE`, `date_trunc()` and `make_timestamptz()`.
A site with another checksum refuses it with 40001, before it runs. The checksum covers the offsets through 2100, so two formats of one file agree, and an update fails only the zones that it changes.

**Still open.** A zone whose name comes from a row or from text that is cast, a zone in the definition of an index or a generated column, and jobs. The review proposed that sites report the zones that they load, for the coordinator to compare.
That would cover these, but needs new fields in each reply, comparisons in the coordinator and in snapshot reads, and a record across the threads of a parallel scan. It was not built.

**Cost.** With a named session zone, an operation that uses the environment has about 20 more bytes, and one more look-up of the zone at its site.

**Test.** `test_site_with_other_rules_refuses_only_that_zone` in `tests/cluster/sql/test_time_zones.py`. `test_sites_agree_on_a_zone_that_rows_name` is expected to fail.
