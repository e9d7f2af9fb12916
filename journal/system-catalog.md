# pg_catalog, schemas and enums

## Problem

Catalog queries were recognized by their text and rewritten. That served psql 15 and nothing else: each other client, and each other
version of psql, sends different text.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where are OIDs and comments? | In a row for each object, which one function keeps in step with every schema change | In the descriptors. `COMMENT` would change a table's version, and so abort the bookings that use it. |
| How are schemas stored? | In the name, as `schema.name` | A schema id in every descriptor, key, binding and change record |
| How do plans depend on `search_path`? | A session's catalog is a shared copy with its path, and plans are cached by catalog already | A second key in the plan cache |
| How does a site compare and print an enum? | Values are integers with gaps. A type carries its definition, which each process interns. | Labels as values, which cannot sort in declared order. A catalog parameter for every conversion. |
| How does `regclass` print? | The value holds the OID and the name | A look-up while a row is formatted, which happens without a session |

## What went wrong

- With all of PostgreSQL's columns in place, Django passed at once. The others each needed one or two more things:
  a subscript of a `name` and `tableoid` (pg_dump), `'{int,int8}'::regtype[]` (Drizzle), `array_in` as a `regprocedure` and
  `IntervalStyle` (Rails), a database in a `regclass` (TypeORM), and `CREATE TYPE` in a `DO` block (Sequelize).
- A NULL access list for the schema `public` made pg_dump emit `REVOKE USAGE ... FROM PUBLIC`. Only comparing whole dumps showed it.
- `reloptions` cannot show `site_column`, because pg_dump would copy it into a statement that PostgreSQL refuses.
