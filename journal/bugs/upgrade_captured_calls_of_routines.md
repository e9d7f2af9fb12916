# After the upgrade to 0.4.0, stored text called a new built-in function (OPS-9)

**Found by** an independent tester (a model), with 0.3.1 and 0.4.0.

**How it showed.** A routine of 0.3.1 called the user's `pg_notify()`, which wrote to an outbox. After the upgrade it succeeded without writing. A view that called the user's `daterange()` got 0A000.

**Cause.** A superuser's routine takes the calls of a `pg_catalog` name that Interlock lacks. That test used the current built-in functions, whatever the release of the calling text.

**Fix.** `is_version_5_name()` lists the names that 0.4.0 added, and text of an earlier binder version does not see them. The list is the difference between the names that the two executables refuse to an ordinary user.
A printed string body qualifies such a call, so a dump keeps it. A client's statement and a new definition call `pg_catalog`, as in PostgreSQL and 0.4.0.

| Also reported | Now |
|---|---|
| A routine with `RAISE 'below 0%'` made its dump fail | With `check_function_bodies = off`, a syntax error is raised by the call, as in PostgreSQL |
| An index on `b::name` missed its row, because `true::name` became `t` | No search uses such an index. Its entries may be of either release, and nothing stored tells which, so no one meaning is right for it. A unique one must be created again |
| An index on `t AT TIME ZONE '+0530'` makes each write fail with 22023 | Unchanged. Release 0.3.1 misread that zone by 11 hours, so the index must be dropped. The error names the zone, and nothing is lost |

**Cost.** A query cannot use an index that casts a boolean to `name`.

**Tests.** The fixture `0.3.1-builtins`, in `test_stored_text_keeps_calling_routines_with_names_of_new_builtins` and `test_dump_restores_after_upgrade`.
`test_index_on_changed_expression_checks_writes` shows both open cases, and their repair.
