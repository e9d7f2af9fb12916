# GRD-2, GRD-3, GRD-5: jobs resolved names and kept roles as no session does

**Found by** an independent tester (a model). An expiry trigger wrote another user's `public.audit`, whose trigger then ran as the owner (GRD-2). A partitioned statement ignored `"$user"` in a routine's path (GRD-3),
and kept the role of `SET ROLE` after a `REVOKE` (GRD-5).

**Cause.** Expiry bound with the stored catalog, whose path is `public`. A job restored only a list of schemas and one role.

**Fix.** `sql/jobs/job_scope.cc` builds every scope through the sessions' `apply_search_path()`. Expiry gets the path of a new session of the owner. A job stores its user's id and the roles that the session took,
and checks them against each new catalog. Its own path stays fixed, because a schema that a `REVOKE` removed would let a name mean another table halfway through.

**Also found** by reading: the queries that validate a foreign key or fill a global key called `num_nulls()` without a schema, so a user's overload ran in its place, and could accept orphans. They now name `pg_catalog`,
and the conditions of chunks and of expiry are bound with an empty path.

**Not chosen.** Storing the path of the session that sets the option: `pg_restore` has an empty one, and an administrator's is not the owner's.

**Test.** `test_job_scope.py`, `test_generated_job_modes.py`.
