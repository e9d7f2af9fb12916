# BUG-108: a damaged archive.json was accepted

**Found by** seeded mutations under the sanitizers, during [the unreleased work](../unreleased_work.md).

**How it showed.** With a `reader_id` of -1, 1.5 or 2^64, `interlock archive` ran under another reader's id.

**Cause.** The JSON library converts any number to an integer without a check.

**Fix.** The manifests of archives and backups refuse a number outside its field's range, and name the field.

**Cost.** None.

**Tests.** `tests/cluster/backup/test_damaged_inputs.py`.
