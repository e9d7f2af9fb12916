# Temporary objects, and long migrations

## Temporary objects

| Design | Why not |
|---|---|
| An ordinary schema for each session | Nothing else changes. But each `CREATE TEMP TABLE` would take two round trips, need every site, and hold the schema lock until its commit, so all such transactions would run in turn |
| Rows in the gateway's memory | Every operator that reads or writes a table would need a second source |
| **Definitions in the session, rows at its site** | Chosen, as in 344e2b7 |

That commit predates [the transaction's catalog](transaction_catalog.md), which identifies a catalog by its version. So the objects are now attached where the search path is, after validation,
and the read set compares catalogs without them. Two things differ from 344e2b7:

- It dropped a temporary view whose table another session had dropped, and removed defaults and triggers. The next statement could then reach a permanent object of that name, or insert a row without its default.
  The object now keeps its name, and gets 55000.
- Its cleanup rows had only the process id, which a new session can get before the old one's cleanup has run. They now have the session's start too.

A `SECURITY DEFINER` routine searches `pg_temp` last. With PostgreSQL's order, the upgrade would have let any user replace the tables of routines that were safe.

The generator found one bug: a foreign key to its own table did not find a temporary table that was being created.

## Long migrations

Each schema change took a round to every site, so 250 statements reached the 25 s deadline at 100 ms. The first change locks the catalog's version at every site. After it, no site can delay or refuse a change that
only replaces what the transaction has already created or changed. The router could already defer the writes to a replicated table's copies, with savepoints, and these changes now use that.

Deferring the first change of an existing table too would save its two round trips, but `ALTER TABLE` would return without its lock, and a migration's later statement or its commit would get the timeout.

1,000 statements at 100 ms now take 5.2 to 5.5 s, at a load average of 105 on 32 cores. The first 250 take 0.6 to 0.8 s and the last 250 take 1.7 to 1.9 s, because each change lists every object of its database.
