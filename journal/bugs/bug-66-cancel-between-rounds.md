# BUG-66: COPY ignored a cancel, and MOVE its timeout

Found by an independent tester (a model).

**How it showed.** A canceled COPY FROM committed. `MOVE ALL` ran for 25 s with a timeout of 500 ms.

**Cause.** A cancel and the timer applied only while a statement was pending in the scheduler: one chunk, or one page.

**Fix.** They apply to the client's whole step. COPY waits for its data like any other wait. If it fails before any data, the Sync
that came with its Execute is ignored, as in PostgreSQL.

**Cost.** A timer for each wait for data.

**Tests**. `test_interrupted_copy_stores_no_rows` in `test_copy_statement.py`, the test of MOVE in
`test_session_state.py`, and `test_copy_that_is_canceled_before_any_data_answers_once` in `test_session_semantics.py`.
