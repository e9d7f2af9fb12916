# BUG-345: a trigger got 23502 for a NULL of the field's own domain

**Found by** an independent tester (a model). The fix of BUG-194 caused it.

**How it showed.** `NEW.n := OLD.n; NEW.n := coalesce(NEW.n, 0) + 1` failed in an `INSERT`, for a `NOT NULL` domain.

**Cause.** Each assignment was checked. PostgreSQL does not check a value that already has the domain.

**Fix.** An assignment or declaration traces its value, and omits the check if the value has the target's domain.

**Tests.** `test_trigger_assigns_null_of_same_domain` in `tests/cluster/sql/test_domain_copies.py`.
