# Settings and `pg_database_size()` checked the wrong role, or none

**Found by** an independent tester (a model), on 0.4.0, as leads beside GRD-1 to 15.

| How it showed | Cause | Fix |
|---|---|---|
| An ordinary user's `SECURITY DEFINER` routine turned the statement log off when a superuser called it | `Settings` checked the attribute that the user had at login | `Authorization::check_setting()` checks the current role |
| `is_superuser` stayed `on` after `SET SESSION AUTHORIZATION` | The same | It changes with the role, and has the same scope |
| After `ALTER ROLE ... SET role` without membership, each new session of the user got 42501 | The setting was applied unchecked | As in PostgreSQL, the login ignores it with a warning |
| `pg_database_size()` needed no privilege | It had no check | It needs `CONNECT` or `pg_read_all_stats` |

**Cost.** The login of a user with a stored `role` reads the catalog's version.

**Tests.** `tests/cluster/access/test_setting_privileges.py`.
