# A parameter lost its declared type just after `CREATE TYPE`

**Found by** one failure of `test_declared_user_types_apply_to_parameters` on a busy machine: `$1 < $2` compared two enum values as text.

**Cause.** Parse looked up a declared OID without recording that read, and an OID that it does not find counts as no declaration. So at a site where the acknowledged change was only prepared, nothing waited for its decision.

**Fix.** A Parse that lacks one of its OIDs waits for a prepared change.

**Test.** `test_declared_type_applies_before_its_decision_arrives`. A fixed delay of 300 ms between the sites did not show the bug, so the test repeats the race.
