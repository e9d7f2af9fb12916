# A new user's run

A model that had written none of the code followed the README and the manual, and read the source
only after something got in the way.

## Installation

Each system was a new `debootstrap --variant=minbase` of Debian 12, at commit 7bcc9d6.

| System | Step | Result |
|---|---|---|
| With `git` and `make` only | Clone a `file://` URL, `make demo` | Works: 191,178 bookings, all verified |
| | `make test` | 42 of 42 CTest tests and 398 pytest tests pass |
| | `make packages-lint`, then each linter on a sample | All four run |
| | `cmake --install`; move the checkout; the demo as an ordinary user | Works |
| With nothing added | Install the `.deb`; the demo as an ordinary user | Works |
| | `init`, `bootstrap`, `node` and `status` for one node, as the manual says | Work |

So `tools/packages.txt` is complete. Not covered: the full-disk test, which skips itself because a
chroot has no user namespaces; the `sudo` path; the unit under a running systemd.

## A new application

Warehouse transfers on 3 sites: three tables with identity columns, UNIQUE and a secondary index, a
`BEGIN ATOMIC` function, and a catalog imported from a file with a byte order mark, semicolons and
decimal commas. A user who is not an administrator ran 715 transfers over nine hot rows, from psycopg
pipelines and from asyncpg. Every stock level equalled the sum of its transfers, and did so too in a
cluster restored from a backup taken under that load. EXPLAIN, the views, pinning and the permission
errors behaved as documented. No wrong result appeared.

| What got in the way | Change |
|---|---|
| `= ANY($1)` and `= ANY('{1,2}')` were refused | Implemented, below |
| `date(created_at)` did not exist | Implemented |
| Importing NaN into `numeric` named a line of the chunk, not of the file | Fixed |
| The README said that everything unsupported gives 0A000, but a function gives 42883 | Corrected |
| Examples used ports 5432 to 5434, or none, but `init` writes 6400 to 6402 | Corrected |
| `interlock_sites` was in no list of views | Listed |
| Zone names need `tzdata`, which nothing declared | Declared |
| The installed manual linked to `examples/`, which was not installed | Installed |
| Refusals that were not documented: `DEFAULT current_user`, `COMMENT`, `real`, `time`, `bytea`, `jsonb` | Documented |

Still refused, in the order in which applications would miss them: `WITH`, `UNION`, foreign keys,
`jsonb`, `string_agg`, `to_char`, descending indexes and `RENAME COLUMN`.

Of 70 variants of a CSV file, 50 gave the same rows, 13 were refused with their cause, and 6 differed
by their own edit or kept it as typed. The last had a row of totals, which was imported because `Total`
is a valid key. Guessing would drop real rows, so the manual says to remove it.

## Array parameters

| Option | Verdict |
|---|---|
| A general array type | It needs comparison, output, keys and storage. Rejected. |
| A filter that tests membership at the site | It would scan and lock the whole table. Rejected. |
| Treat the elements as the values of `IN (SELECT ...)` | Chosen. The planner already turns those into keys, and sites never see an array. |

The statement is planned again for each execution. Counting rows by key at the home site takes 1 to
2 ms for 10 keys, 5 to 7 ms for 1,000 and 200 to 215 ms for 50,000; literal `IN` lists take 1, 3 to 6
and 147 to 203 ms. Three such updates at three sites and their COMMIT take one round trip.

- asyncpg looks up array types with a recursive catalog query, which is now translated.
- The comparison with PostgreSQL caught a constant `timestamptz[]` folded to `date[]` in UTC.
- 30,000 random text literals gave PostgreSQL's result or error code, or 0A000 for nested arrays.

## Second reading of the `savepoints` script

Commit ef08bfa made COMMIT fail with 0A000 if a transaction saw the count of a DELETE, rolled it back
and then used a table. The old script committed exactly that, so it had to change. The replacement
still compares with PostgreSQL an undone DELETE, an undone write followed by an error and a commit,
and the final table. Two new tests assert the refusal and that read locks survive.

It lost one comparison: that the same transaction sees and can update the rows of its undone DELETE.
A step that ends in ROLLBACK restores it. With that step the replacement is as strict.
