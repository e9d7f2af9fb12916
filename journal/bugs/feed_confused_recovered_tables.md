# The feed printed a write under another recovered table's name

An independent tester (a model) let two sites lose one `DROP TABLE`, and then wrote to both tables `recovered_*`. The change feed printed all those writes under one of the two names.

**Cause.** A recovered table takes over its original's key space without a copy, so those of two sites share it. The feed and the list of losses found a write's table by the key space alone.

**Fix.** `KeySpaceMap` also uses the site that logged the write. Copying the rows into a new key space would make the recovery's time grow with the table.
