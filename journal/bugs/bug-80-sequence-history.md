# BUG-80: currval() returned a value of a discarded statement

Found by an independent tester (a model).

**How it showed.** A replanned batch stored the id that its first attempt had taken. A statement skipped after an error changed `currval()`.

**Cause.** A step takes its values before the earlier steps' round, and nothing undid that.

**Fix.** `SequenceHistory` has an undo log by step, which is rolled back with the statements and portals.

**Cost.** None. The discarded values stay a gap in the sequence.

**Tests**. `test_sequence_history.py`, `test_repeated_statement_reads_earlier_currval` and
`test_message_sequences_match_postgresql` in `test_session_semantics.py`.
