# JOB-1: widening a column of a global key after a change of the sites hid rows

**Found by** an independent tester (a model): after `add-site` and `ALTER code TYPE bigint`, half of the lookups found no row, and duplicates committed.

**Cause.** `place_unique_key()` gave every key of a changed column the present modulus, although a widening moves no entry.

**Fix.** A key keeps the modulus of its key space. Only `SchemaContext::replace_key_space()` takes the present one, for an index that starts empty.
`validate_catalog_change()` now refuses any change that alters the modulus or the encoding of a retained key space, or that gives two tables one key space at a site.

**Cost.** One more pass over the catalog's indexes for each schema change.

**Test.** `test_global_keys_after_site_change.py`.
