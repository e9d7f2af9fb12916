# The `AFTER` triggers of an upsert fired in the order of the sites (CLI-5)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** An upsert with rows of sites 3, 1, 2 and 1 wrote its history as 1, 1, 2, 3. The fix's test found the same for `DO NOTHING`, once it skipped a row.

**Cause.** The triggers followed the rows that the sites reported or returned, one site after the other.

**Fix.** `RowInsert::report_in_input_order()` merges the reports. A site reports each row of `DO UPDATE`, also one that its `WHERE` rejects. For `DO NOTHING` it reports the inserted rows, which the gateway recognizes
by their values. That needs no new message, so it also works beside a site of 0.4.0.

**Cost.** With an `AFTER` row trigger on a table of several sites, `DO NOTHING` with several rows sends them back once more.

**Test.** `upsert_order.sql`, against PostgreSQL.
