# Commands missed a change that their site had only prepared

**Symptom.** `CREATE TABLE` succeeded at one site, and the next `ANALYZE` at another got 42P01. A test showed it once, on an overloaded machine.

**Cause.** A change is acknowledged before the other sites have logged its decision. A plan's names are compared with the prepared catalog,
but these look-ups were not:

- `ANALYZE`, `VACUUM` and `SET CONSTRAINTS` have no plan.
- `COPY` did not keep the names of a plan that had failed, nor `PREPARE` those of its parameter types.
- A login waited 500 ms for the decision, and then missed a new database.
- A function such as `pg_relation_size()` waits 500 ms for the decision and then continues. Its read was recorded, but no round followed its error to validate it.

**Search.** With each `fdatasync()` of the second site delayed, about 60 kinds of statement ran just after the change that they depend on, and were
compared with the same statements at the changing site.

**Fix.** The commands and `COPY` now use the checks of other statements, and the scheduler validates the read set before it delivers an unknown name's error
beside a prepared change. `tests/cluster/schema/test_delayed_decision.py` covers each kind.

**Rejected.** Validating every function's read beside a prepared change. Monitoring functions read the whole catalog, so any in-doubt change would fail them.

A reviewer (a model) found that the new wait of `PREPARE` came after the statement was registered, so a failure there left it behind, and a retry got 42P05. The failure now removes it.
