# BUG-116: generated names and current_schema differed from PostgreSQL's

**Found by** an independent tester (a model), as part of BUG-60. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** A migration could not drop a constraint by the name that PostgreSQL generates, if that was long or had `INCLUDE` columns. `current_schema` skipped `pg_catalog`.

**Cause.** A name was cut at its end. The search path dropped schemas that the stored catalog lacks.

**Fix.** The longer of the table's and the columns' part is shortened, and `INCLUDE` columns count. The path keeps `pg_catalog`.

**Cost.** Such new objects get other names than in 0.3.0. With `pg_catalog` first in the path, `CREATE TABLE` without a schema gets 42501, as in PostgreSQL.

**Tests.** `tests/cluster/sql/statements/generated_name.sql`, and `test_edge_cases.py`.
