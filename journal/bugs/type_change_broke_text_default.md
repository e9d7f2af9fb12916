# PUB-6: a change of a type broke a default that calls a routine

**Found by** an independent tester (a model): `ALTER COLUMN TYPE` and `RENAME VALUE` succeeded, and later inserts failed or stored another label.

**Cause.** Such a default is stored as text, which neither statement examined. A renamed label also stayed in the text of `ttl_expression`.

**Fix.** `ALTER COLUMN TYPE` binds the text for the new type. `RENAME VALUE` gets 0A000 if it names the label, as for a view, and prints `ttl_expression` again.

**Test.** `test_stored_names_and_defaults.py`.
