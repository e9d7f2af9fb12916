# CLI-10, CLI-11: a new column got a wrong value, or a wrong parent

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `ADD COLUMN ... GENERATED` of a domain with a default gave every existing row that default (CLI-10) | The column still had the domain's default when `add_column()` chose between a stored default and a rewrite | A generated column always requests the rewrite |
| `CREATE TABLE audit.orders (... REFERENCES orders)` referred to itself, although `public.orders` came first in the path, so orphans committed (CLI-11) | The new table is not in the catalog yet, and counted as the parent if its schema was anywhere in the path | `will_resolve_to()` compares its position with that of the existing relation |

**Test.** `test_column_definitions.py`.
