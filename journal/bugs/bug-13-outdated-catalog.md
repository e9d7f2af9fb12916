# BUG-13: statements acted on an outdated catalog

Found by an independent tester (a model).

**How it showed.** After a schema change at another gateway thread, an INSERT went to the table of a later schema of the path, a new
prepared statement truncated its values, a replanned statement took an advisory lock twice, and valid statements got 0A000 or 3F000.

**Cause.** A gateway reloaded its catalog only after an error of certain classes. Sites check the versions of the objects that
a plan found, but nothing checked the names that it did not find, a description, or a plan that reads no table.

**Fix.** One rule replaces the reloads after errors: before a statement that uses the catalog is planned, described or run,
`CatalogChecker` has read the catalog's version on a snapshot of the home site, after the batch arrived and after its last wait.

- That read waits for a prepared schema change. So a schema change commits in a round of its own, and is never prepared at one
  site while it waits for a lock at another.
- An in-doubt change may have been acknowledged. The gateway then fetches its prepared writes from the leader, and
  `Catalog::mark_in_doubt` makes each look-up of a name that they affect fail with 40001. That needs cluster version 4.
- A concurrent change still makes a statement run again. `SessionChanges` first undoes its settings and advisory locks. After an
  effect that cannot be undone, the error is 40001.

**Objects that are created after the check.** A transaction inserted into `public.notes`. Another then created `tenant.notes`, earlier in the path, and set a flag, which the first
one read. No serial order gives that. So a plan has a version check, at the home site, that each name which it passed over in an existing schema is absent. Tables are stored by id,
so a new table also writes a row under its name. That needs cluster version 4. It costs such a statement what a view does: one more operation at its home site.
A read of a remote row that the transaction has already locked then takes a round trip, which `test_read_of_locked_remote_row_takes_no_round_trip` expects as a failure.

**Schemas that are missing or unusable.** A plan also checks that each missing schema which its path names is still absent, and checks the names in a schema without `USAGE`. If that schema
has an object of the name, the plan checks the catalog's version, because a grant, a membership or a new owner can each give `USAGE`. Such a statement conflicts with every schema change.
Indexes and sequences write the row under their name too.

**Remaining.** The default path names `$user`, which is usually missing. A site's check of it would add an operation to every statement, and take every write off its fast path.
So only the gateway checks it: a later batch of a transaction gets 40001 once that schema exists. A batch that is already running can still miss it. Making the creator lock the objects that it hides
was rejected, because the owner of any schema could then block other users' tables. `test_hidden_names.py` has the fixed cases, and that one.

**Alternatives and failed attempts.** Considered, not built:

- Telling every gateway before the acknowledgment, as GRANT does, misses a paused node. A lease closes that gap, but makes
  right answers depend on clocks, and on the committing node having this release.
- Checking the catalog's version in every round would lock it, so every schema change would conflict with every transaction.

The first version lost a cancel that arrived during the check. A unit test showed it; see BUG-66. It also let
`SELECT pg_current_xact_id()`, which needs no check, pin a restarted node's empty catalog for a long read. The history checker
showed that as 42P01 in 2 of 19 rolling restarts.

Without the prepared writes, the first version refused every session that had two schemas in its path while any change was in
doubt, and ignored a changed type. An independent tester (a model) showed both: `test_in_doubt_search_path.py`.

**Cost.** One request to the home site's leader for each batch, shared by a thread's sessions. Statements wait about one WAN round
trip while a schema change commits. GRANT and the catalog steps of an index build take one more round trip.

Single statements a second through a follower of one site of 3 nodes, which is the worst case because no WAN round trip hides the
check. pgbench ran prepared statements for 2 s on 10,000 rows with Zipfian keys, alternating the two programs. The updates' sum was
right; the values read were not checked. The machine had a load of 55 on 32 cores, and the new program has other fixes too.

| Statement | Clients | 0.3.0 | With the check |
|---|---|---|---|
| SELECT by key | 1 | 4,652; 5,291; 5,138 | 3,180; 2,729; 2,419 |
| SELECT by key | 32 | 24,929; 25,371; 30,711 | 20,248; 17,572; 17,283 |
| UPDATE by key | 1 | 658; 449; 404 | 362; 336; 466 |
| UPDATE by key | 32 | 5,956; 7,475; 4,432 | 3,705; 3,479; 4,157 |

**Tests**. `test_stale_catalog.py`, `test_describe_after_schema_change.py`, `test_sequence_in_schema.py` and
`test_catalog_freshness.py`.

**A planted defect that this fix hides.** `unconfirmed_read` let a coordinator answer a home read without confirming its leadership. With this fix, a search of
20 minutes found no seed that shows it, probably because the catalog check has just confirmed that leadership. Planting it in `LeaderLog` instead found none in 100 s.
The last two cases of `tests/unit/protocol/cases/leases.txt` replace it, and fail with the same patch. `race_unconfirmed_clock` and
`race_deposed_leader_speculates` still show that the simulation detects a deposed leader's answer.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
