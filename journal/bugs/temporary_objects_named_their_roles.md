# Temporary objects passed to a new role of their owner's name (GRD-6, K-15)

**Found by** an independent tester (a model), on 0.4.0. The manual listed the case of a rename.

**How it showed.** A `SECURITY DEFINER` function in `pg_temp` ran as whichever role later took its owner's name, also a superuser. After a rename, the owner lost its objects.

**Cause.** Access rows name roles. `DROP ROLE` and a rename update those of the shared catalog, but cannot see another session's temporary ones.

**Fix.** When a session attaches its objects to another version of the catalog, it follows each role by its id. A dropped role loses its grants, and its objects pass to `PUBLIC`.
They then lend no privilege, and the session can still read and drop its tables.

Refusing the `DROP ROLE`, as PostgreSQL does, would need a shared row for each temporary object, and so the schema lock that they avoid.

**Cost.** A session decodes its temporary access rows once for each change of the catalog.

**Tests.** `test_new_role_lends_no_privilege_to_temporary_objects` and `test_temporary_objects_follow_renamed_roles`.
