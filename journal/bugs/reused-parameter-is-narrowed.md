# A parameter that was assigned to two columns was narrowed

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... VALUES ($1, $1)` into a `date` and a `timestamptz` stored midnight. PostgreSQL gives 42P08.

**Cause.** Each value of `VALUES` and `SET` was converted before the next was bound, so the second `$1` already had the first column's type.

**Fix.** A row of `VALUES` and a `SET` list are bound whole, and then converted, as in PostgreSQL. A comparison of 67 statement shapes, each with 14 pairs of types, then showed
one more difference: `$1 IN (a, b)` took the wider type, where PostgreSQL gives 42P08. It now does so too.

**As in PostgreSQL,** a later row of `VALUES`, or `ON CONFLICT ... SET b = $1` after `VALUES ($1)`, still converts from the type of the first use.

**Test.** `tests/cluster/sql/test_parameter_types.py`.
