# BUG-154: COMMIT got 40001 without a concurrent transaction

**Found by** an independent tester (a model), with `tests/cluster/harness/write_generator.py`. The fix of BUG-01 caused it, so no release has it.

**How it showed.** On a mirrored table with a generated global or foreign key, `SELECT ... FOR UPDATE` and then `SET amount = amount + 1`
failed their validation.

**Cause.** Every update of such a table reported its row, unless it was a reservation. The gateway's copy granted the reservation, the site
assigned the counter of the locked row, and COMMIT compares the reports.

**Fix.** An update that can reserve never reports, because it changes no key. Making `ChangeReporter` follow the inputs of generated
columns was rejected: a site of 0.3.0 would then send reports that an upgraded gateway does not expect.

**Cost.** None.

**Tests.** `tests/cluster/mirrors/test_speculated_reservations.py`.
