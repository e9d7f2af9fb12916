# Naming the tables that cost round trips

## Problem

`pg_stat_statements` names a round trip's cause, but not its table. A function or a join uses several, and only some of them need another site.

## Options

| Count by | Result |
|---|---|
| The tables of each statement | Not built. It blames home and mirrored tables for their neighbours |
| Each key space of a round's remote parts | Not built. A table, its indexes and its global keys would count one round trip several times |
| **The set of those key spaces** | Built. The sets are few, and the catalog maps them to tables only when the view is read |

The router counts, because only it knows which parts left the site. It does so only for a round before COMMIT that needs another site, so a booking of one round trip pays nothing.

Each count has whether its key space was mirrored then. Without that, the reads from before `mirrored = true` made the view recommend stale reads afterwards.
A node takes one round trip to learn that a read precedes a write, so that recommendation needs 100 of them.

## A split that failed

Moving the roles, views, jobs and sequences of `sql/session` into subdirectories compiled, but each of them and `Session` include each other, which `tests/test_layering.py` forbids.
It was undone. They need an interface in place of `Session` first.
