# BUG-87: a parameter's declared enum type was ignored

Found by an independent tester (a model).

**How it showed.** `SELECT $1 < $2` compared the labels of declared enum parameters as text.

**Cause.** Parse mapped each user-defined OID to the unknown type.

**Fix.** It looks up enums, their arrays and domains in a checked catalog. The statement cache's key had only 15 bits of each OID,
and has all of them.

**Cost.** A Parse that declares a domain lists the catalog's objects.

**Tests**. `test_declared_user_types_apply_to_parameters` in `test_session_semantics.py`.
