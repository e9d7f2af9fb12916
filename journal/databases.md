# Several databases

## Problem

Django and Rails create a test database by default, and Prisma a shadow database. A cluster had one. About 250 places iterate over the catalog or look up a name in it, and
each must either see one database (SQL) or all of them (site changes, recovery, row expiry).

## Options

| Design | Why not |
|---|---|
| A catalog, with its own version and schema lock, for each database | The coordinator, leases, recovery and the feed all compare one version. Roles are shared, so a transaction would depend on two |
| A database is a prefix of its schemas' names | Background work needs no change. But every message, listing and stored binding would have to add or remove the prefix, and a missed place shows another database's object |
| **One catalog that shows one database at a time** | Chosen. SQL code is unchanged, and cannot see another database. About 25 loops of cluster-wide work change to `list_cluster_tables()` |

Tables and sequences keep their keys, which have random ids, so sites, mirrors and version checks do not know of databases. Rows that are stored by name get the database's id
in their key, at one boundary (`make_stored_key()`). The initial database keeps the keys of earlier releases. Copies of a catalog share the objects of the databases that they do not change.

The risk of the chosen design is a cluster-wide loop that still sees one database: retiring a site would then lose the others' rows. `test_databases.py` covers each kind of such work.
The existing tests of statements, schema changes, loads, recovery, feeds and dumps were also run once with every connection redirected to a created database.

## Details that were nearly missed

- Rails connects to `postgres` to create a database, with no fallback. Adding that database in an upgrade would have admitted users whose `CONNECT` was revoked, so it needs that privilege on the initial one too.
- `pg_locks` shows a key to a user who may read the table *of that name*. With equal names in two databases that would have leaked keys, so sites qualify the name.
- The statement cache keeps one plan for a text. Two databases with one application would have replanned every statement, so the database is part of the key.
