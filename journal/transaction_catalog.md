# The catalog belongs to the transaction

## The problem

In 0.3.1 a gateway planned from a cache, and each batch first ran a snapshot transaction of its own to read the catalog's version. That was both too much and too little:

- A booking of eight statements made eight such checks and one position request, which undid the purpose of speculating. `statements --mirrored` fell from 11,365 to 8,421/s.
- The check came *before* the statement, so it could not see a change that committed while the statement waited, or before COMMIT. Each anomaly had its own patch: locked rows for
  passed-over names, `NameLookups`, `check_role_schema()`, `check_shown_catalog()`, marked names for in-doubt changes. Three anomalies remained ([13](bugs/bug-13-outdated-catalog.md), [315](bugs/bug-315-catalog-of-a-snapshot.md), [404](bugs/bug-404-block-that-skips-drop.md)).

[The manual](../docs/catalog.md) has the resulting rule. None of the rejected options below was built.

## Decisions

**One integer for each site.** The first sketch had a version and a flag for a prepared change. Using the prepared change's version in place of both is enough, because a gateway validates against both outcomes. It
also halves the revalidations: the integer does not change when the prepared change commits.

**A commit that meets another version waits.** Aborting it would fail every open transaction at each unrelated `CREATE TABLE`, since the gateway learns of a change only from that reply.
Sending the read set to the coordinator, as a Bloom filter against a history of changed names, needs no call back. But the leader would have to resolve search paths and privileges, and false positives would be aborts.
So the coordinator says "other catalog" in a status reply, and the gateway's probe carries the new version. Those two messages are already repeated when lost.

**A lease, for one case.** A speculated statement may visit no thread, yet must see an acknowledged `REVOKE`. Those two demands cannot both hold without a clock: a gateway that hears nothing cannot tell
a quiet network from a lost message. Options:

| Option | Why not |
|---|---|
| A lease for everything, and no validation of rounds | Much simpler. But a stopped clock would break serializability, and a client could learn of a table before its change is acknowledged |
| Read the version from the node's own replica | A follower outside the majority lacks the prepare |
| No lease: later statements are only validated at COMMIT | An open transaction reads after a `REVOKE` |

The wait was first meant only for changes of privileges. But an open transaction cannot repeat a statement, so after an acknowledged `ALTER TABLE` it would get a needless 40001 from a table that it had not used yet. So every change drops the leases.

**The timestamp of a speculated statement** is compared with that of the newest position, not with a version in each mirror. A version in `mvcc::VersionView` would have cost a search of every write batch on every copy, and a new field in the change stream.
For the same reason a point read now reads at most at its position's timestamp. Before, it took the newest commit in the view, which the position does not cover.

**Every fixed snapshot keeps its catalog,** not only those of `READ ONLY` blocks. Otherwise `to_regclass()` finds a migration's table beside the rows from before it.

**A skipped schema change records its text.** DDL reads the catalog in dozens of places without a binder. A recording copy of the catalog would be exact, but the search-path cache shares copies between sessions. Comparing the
changed names with the statement's words errs only toward 40001, and only for an equal name in another schema.

**Loads take no lock.** A commit waits for its gateway's load while it holds locks that the next schema change may want. The old load waited 500 ms for such a change.

## What the tests found

- **Wrong guess:** that a prepared change's version counts one above its base. A transaction with two changes counts two, so its gateway never accepted it. The base is now the committed version that is read after the prepared writes.
- **The simulation's first 250 seeds** showed a torn catalog. A round confirmed the version of a *prepared* change, another session then loaded that change as committed, and `to_regclass()` answered from the transaction's older copy
  as if it were confirmed. "Confirmed" now also requires that this copy is the cache's newest. The model missed it, because it has no copy of the transaction's own.
- The first confirmation repeated `confirm_position()`, which gives up after 250 ms. At a site whose round trips stayed above that, each answer arrived after its waiter had left. It now waits once, for its whole timeout.

## Costs

- A schema change takes one more round trip, or 300 ms while a node is down.
- Creating an object that hides a name no longer waits for the transactions that used the name. It aborts them.
- A block that finds a name absent, waits for an advisory lock, and would then find it, gets 40001. PostgreSQL continues, but that history is not serializable.
- While a `REVOKE` is in doubt, the statements that it concerns get 40001. They used to keep the privilege.
