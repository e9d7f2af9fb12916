# The catalog under faults

## In-doubt additive changes

A prepared schema change holds the table's version exclusively, so an outage of its coordinator stopped the
table at every site.

- **Never taking the exclusive lock** for additive changes would let versions overlap in normal operation too.
  The downgrade happens only once the coordinator is suspected, so the normal path is unchanged.
- **A flag in the prepare record** would change the log format, and must stay right when a later statement of the
  transaction changes the table again. The participant instead compares the stored descriptor with the prepared
  one, by undoing the allowed differences. A new leader can do the same from the log.

An old-version UPDATE would drop the new column of a row that has one. It cannot meet such a row, because the
version is checked after the row's lock is granted. An old-version write does not maintain a new index, but the
backfill locks its range, and so waits for that write. A transaction that also writes rows is excluded: what it
wrote may depend on the new definition. The first test for that, on one site's writes, was wrong; see
`design_review.md`.

## Dropped users

- **A version check on the user's row** in every round would be exact, but adds a lock to each booking, and a home
  part to transactions that have none. It would not end an idle session either.
- **Reloading the catalog at intervals** waits behind long schema changes, and logins queue behind that load.
- Chosen: each gateway thread with such sessions reads only the users, every 500 ms.

## Recovering nodes

Nothing above the replica has a reference to the row store. The one answer that comes from a node's own log is a
commit's result. That entry is committed, and names the gateway's random incarnation, so a replay answers nobody.
No change was needed; a test now covers logins and tables. EXPLAIN may show the plan of a gateway's older catalog,
on any node.
