# K-7: one mirrored table made writes of every table lock late

**Found by** a review of the project's records. An independent reviewer (a model) reproduced it, also with the mirrored table in another database.

**How it showed.** `FOR UPDATE NOWAIT` of a row succeeded beside an open `UPDATE` of it, although its table had no mirror. The manual admitted it.

**Cause.** Whether a write could return without its lock was decided for the whole transaction. Three paths used that: a write on the node's copy of its own site, a write of a remote row that had only a read lock,
and the deferred copies of a replicated table's write.

**Fix.** `LocalView::require_write_lock()` decides by the written key's space, for both kinds of source. The copies of a replicated table are no longer deferred.

**Cost.** Only in a cluster with a mirrored table. A write of an unmirrored home table takes a request to the leader, and the next speculated statement may wait up to a one-way delay for the mirrors.
Upgrading a remote read lock, and each write of a replicated table, take a round trip. A booking whose tables are all mirrored is unchanged.

**K-51.** The history checker excused a stale read in any aborted batch with `FOR UPDATE` on mirrored tables. That is now limited to rows that are found through a global key, since other such batches are one round.
The rest stays: those rows are mirrored, so their owner has chosen to speculate ([details](checker_missed_a_speculating_batch.md)).

**Test.** `tests/cluster/transactions/test_deferred_write_locks.py`.
