# BUG-01: COMMIT did not validate changed rows

**Found by** three independent testers (models).

**How it showed.** With any mirrored table, moving a row erased acknowledged updates, a cascade deleted another parent's children, and
global keys got duplicates.

**Cause.** `is_expected_result()` compared a list of fields. `changed_rows` was added to `OperationResult` later, and not to that list. The gateway
builds row moves, key entries and foreign-key actions from it.

**Fix.** The comparison is of whole encodings, and an expected result is a whole copy, so no field can be omitted. Adding the field to the list
would have left the trap. The size limits of a round and of a transaction's list counted only `data`, and now count the whole result. For `Operation`, a
test requires the contract of `run_locally()` to account for each field.

A site of 0.3.0 still omits the field, so an upgraded gateway speculates only from cluster version 4. Refusing only results that have changed rows would not do:
an empty `changed_rows` can be wrong too.

A second tester showed that a gateway of 0.3.0 then starved on an upgraded site: it omits the field from a digested result, also when it answers from locked rows. Until
version 4, a site accepts that omission after a transaction's first round there. So clients of nodes that are not upgraded yet can still meet this bug.
`test_mixed_releases.py` expects that failure. It needs `INTERLOCK_PREVIOUS_EXECUTABLE`, because the fault is in the code of 0.3.0.

**Cost.** During a rolling upgrade, clients of upgraded nodes take a round trip for each remote statement. A row move gets 40001 if the row changed concurrently.

**Tests.** `tests/cluster/mirrors/test_speculated_changed_rows.py`, `test_speculated_changes.py` and `test_speculated_key_changes.py`.
