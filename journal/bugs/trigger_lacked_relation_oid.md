# `TG_RELID` was an unknown column (PUB-9)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** An audit trigger with `EXCEPTION WHEN OTHERS` caught the 42703, so the write committed without its audit row.

**Cause.** The trigger binder declared every variable but this one.

**Fix.** It is the table's OID. `SHOW ... INTO` and `EXPLAIN ... INTO`, which got 42601, now get 0A000. It costs nothing.

**Tests.** `routine_schema_change.sql`, against PostgreSQL, and `test_unsupported_combinations_fail_without_effect`.
