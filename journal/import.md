# Resumable import

A transaction ends after 25 s, so a large file is many transactions, and an interruption leaves some of
them. The usual reason to run again is a bad row that the user has just corrected or deleted, so the
file is often not the same.

| Option | Problem |
|---|---|
| `ON CONFLICT DO NOTHING` | Hides real duplicates, and does nothing for keyless tables or identity columns |
| A local progress file | Cannot be atomic with the commit |
| Chunk numbers under a hash of the file | Any correction makes a new file, and every row is imported again |
| Commit chunks in order, and store one offset | One WAN round trip per chunk, in series |
| Content-defined chunk boundaries | A size limit or an edited boundary row still shifts imported chunks |
| Store each chunk's first-row hash, row count and content hash (chosen) | One extra pass over the file |

The record is written in the chunk's own transaction, so it also settles an unknown commit outcome. The
extra pass takes 0.7 s for 4 million rows (193 MB).

The server reports a constraint violation with no row, so the importer bisects over prefixes of the
chunk in transactions that it rolls back: 14 attempts for 10,000 rows. It finds the column by sending
each value alone. This costs nothing unless there is an error.

## Speed

4 million rows spread over 8 sites of 3 nodes, 80 to 120 ms apart; one run each, on a loaded 32-core machine:

| Jobs | Seconds | Rows/s |
|---|---|---|
| 16 | 10.8 | 370,000 |
| 32 (default) | 5.9 | 680,000 |
| 64 | 4.0 | 1,000,000 |

A job waits for round trips, not for CPU.

## Files as people save them

74 rewritten forms of one sample found one silent difference: a space after each delimiter stayed in text
values. It is now removed if the header has it too. An extra column was rejected with no remedy, hence
`--skip-column`; ignoring unknown headers by default would turn a misspelled one into NULLs. The other
rejections were ambiguous or invalid values, each with its line and column.
