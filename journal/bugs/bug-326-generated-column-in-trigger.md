# BUG-326: a BEFORE UPDATE trigger saw the old value of a generated column in NEW

**Found by** an independent tester (a model).

**How it showed.** `NEW.b = NEW.g` stored the value from before the update. PostgreSQL stores NULL.

**Cause.** `NEW` was the stored row with the statement's assignments.

**Fix.** Each such trigger gets NULL for the generated columns, and what it returns for them is ignored.

**Test.** `test_before_update_trigger_sees_null_in_generated_column` in `test_edge_cases.py`.
