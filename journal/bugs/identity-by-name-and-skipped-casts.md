# Three finds where new features meet old ones

An independent tester (a model) found them by reading the code for shortcuts, and confirmed each on real processes. None lost data.

| Symptom | Cause | Fix |
|---|---|---|
| A temporary view read another view, sequence or function after a different session had given that one the old name | Another session cannot update a temporary object's bindings, so its session compares two catalogs. It compared tables by id, and everything else by name and shape | Sequences are compared by id, and views, indexes and routines by OID, which `CREATE OR REPLACE` keeps. A difference gives 55000 |
| With an index on `x`, `ttl_expression = 'x::timestamptz'` of a text column left expired rows for ever, and `x::date` for up to a day | The index bound skipped any cast | It skips only a cast that keeps the order and the time of day. Other expressions scan |
| A rewrite in one transaction got XX000 if a foreign key had a generated column | The copy hid foreign keys from the gateway alone. Only a site knows a generated value, so it reported rows that nobody consumed | The sites' descriptor suspends such a key during the copy, as it does a `NOT VALID` check. It keeps the key's name, so its OID and comment stay |
