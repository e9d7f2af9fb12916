# CLI-12 to CLI-14: a routine's state after a handler differed from PostgreSQL's

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `SELECT INTO`, `FETCH` and `FOR` left a rejected value in a variable with `NOT NULL` or a domain (CLI-12) | The check followed the assignment | Such a target is a hidden variable, which is copied after the check. The fields of a row variable still take the value first |
| A cursor outlived the rollback of the block that opened it, and returned rolled-back rows (CLI-13) | Nothing closed it | Cursors are numbered, and a handler drops those of its block |
| `RETURN QUERY` and `FOR` fail before their first row if a later row fails (CLI-14) | The query is computed whole unless a side effect could show that | **Open.** Fetching in steps would add round trips to every loop with a division or a cast, so it needs a narrower condition. No fix was tried |

**Test.** `test_routine_state_after_handler.py`. The two cases of CLI-14 are expected to fail.
