# Plans for temporary objects were never freed (GRD-7)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** Each `CREATE TEMP TABLE` with a query on it left about 250 KiB, also after the client had gone.

**Cause.** The shared statement kept such a plan until its catalog had expired, and the plan kept the catalog.

**Fix.** The session owns those plans (`PrivatePlans`), for one catalog at a time. They count toward the memory of cursors. It drops them above 16 MiB, or once half of that budget is used.

**Cost.** A session that alternates between two search paths beside temporary objects plans its statements again.

**Test.** `test_plans_of_past_temporary_tables_are_freed`.
