# BUG-14: `INTERVAL $1 DAY` was zero

Found by an independent tester (a model).

**How it showed.** `DELETE ... WHERE at < now() - INTERVAL $1 DAY` with 30 deleted every past row.

**Cause.** libpg_query's grammar accepts a parameter there. Bind read 30 as seconds, and the cast truncated them to days.

**Fix.** `parse_query` gives PostgreSQL's 42601, with a hint, so routine bodies and PREPARE get it too.

**Alternatives and failed attempts.** Refusing every `type $1` would stop the caching of simple queries with a typed literal.
Those forms give the right value, and stay.

**Cost.** A simple query with such a literal is parsed twice, because its normalized text is refused.

**Tests**. The tests with `interval` in their name in `test_session_state.py` and `test_protocol_results.py`.
