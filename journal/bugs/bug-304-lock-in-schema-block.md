# BUG-304: LOCK TABLE in a DO block committed it early, or crashed the node

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** `DO $$ BEGIN ALTER TABLE ...; DELETE ...; LOCK t; RAISE 'no'; END $$` kept its changes. With another statement after the `LOCK`, the node aborted.

**Cause.** Each statement inside a schema change had to say that more rounds follow. `LOCK` said that its round was the last, so the commit joined it.

**Fix.** No round of a schema change carries its commit, whatever the inner statement says. That replaces the parameter that statements on privileges had for this.

**Cost.** `GRANT` in a cluster of one site takes one more local round.

**Test.** `tests/cluster/schema/test_schema_block_atomicity.py`.
