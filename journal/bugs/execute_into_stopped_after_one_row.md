# `EXECUTE ... INTO` stopped after the first row (PUB-2)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** `EXECUTE 'SELECT release_hold(id) FROM holds' INTO first_id` committed one of five inserts. `ROW_COUNT` was 1, and the error of a later row was not raised.

**Cause.** Each step with targets was compiled with a row limit. In PostgreSQL only a static `SELECT INTO` has one.

**Fix.** A step for the text of `EXECUTE` has `runs_to_end`, also with `STRICT`.

**Cost.** Such a statement reads all rows of its query. Add `LIMIT 1` where one is enough.

**Test.** `routine_schema_change.sql`, against PostgreSQL.
