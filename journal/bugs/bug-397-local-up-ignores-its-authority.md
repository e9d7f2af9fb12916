# BUG-397: `local up` did not verify its nodes with the cluster's authority

**Found by** an independent reviewer of the manual (a model). 0.3.0 has it too.

**How it showed.** With `PGSSLMODE=verify-full` and another cluster's `PGSSLROOTCERT`, as in the example of docs/backup.md, `local up` failed with "certificate verify failed".
Without them, its readiness check sent the administrator's password to an unverified server.

**Cause.** Only `list_connection_strings()` added `sslmode` and `sslrootcert`, and the check did not use it.

**Fix.** `get_connection_string()`, which both use, adds them.

**Test.** `test_local_cluster_starts_with_another_authority_in_the_environment` in `tests/cluster/access/test_server_verification.py`.
