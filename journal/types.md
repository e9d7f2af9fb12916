# Types and functions

Every claim of equality here comes from `test_sql_expressions.py` and `test_sql_functions.py`, which compare
type, bytes and SQLSTATE with PostgreSQL 15 in text and binary format.

## char(n)

A value had no trailing spaces, and its type's length restored them. That fails wherever the length is lost:
`coalesce(code, '') LIKE 'a'` was true.

- Rejected: keep the spaces in the value. Comparisons, hashes and keys take no type, so each would need one, and
  stored rows would need a migration.
- Chosen: a count of trailing spaces beside the string, which comparisons and keys ignore. It fits in the unused
  bytes after the variant's index, so `Value` stays at 40 bytes. Only a `char` without a length uses it.
- Left: a key column of type `bpchar` without a length is restored from its key, and so loses the spaces.

## Powers and logarithms of numeric

MPFR computes them, and the scale follows PostgreSQL's estimate of the result's magnitude. Rounding the binary
result directly is wrong on exact decimal ties, so it is first rounded to a working scale. With 20 guard digits,
`sqrt(1.000000000000000000001)` was off by one in the last digit: its distance from a tie is 1e-43. Twice the scale
plus 20 fixed that. Where PostgreSQL is itself inexact, we differ: it rounds `1.000000000000000000001 ^ 2.5` down,
although the true value is above the tie. The test's operand was changed to one without a near tie.

## Regular expressions

| Library | Problem |
|---|---|
| PCRE2, `std::regex` | The first alternative wins, where PostgreSQL takes the longest match; exponential time |
| RE2 | No back references or lookaround; `\b` is ASCII only |

RE2, since [replaced](regular_expressions.md), has a longest-match mode and linear time, which the work budget of the replica thread needs. What it cannot
match as PostgreSQL does is refused. The first version kept RE2's ASCII classes; the comparison showed that
`[[:alpha:]]` matches `ü` in PostgreSQL, so the classes are now translated and `\y` is refused.

## JSON

`json` operators must return parts of the text as written, which no tree library keeps, and nlohmann's parser refuses
`1e400`. One reader therefore validates, normalizes and finds members on demand, for both types. A `jsonb` is stored as
its normalized text: output costs nothing, and `->` is linear in the document. It has its own kind of value only because
`1.0` and `1.00` must compare equal. A binary format with offsets would make `->` logarithmic; nothing measured needs it.

## Aggregates

Operators, sites and window frames know five primitives. Each other aggregate is `sum` and a final function: over
an array of exact moments, or over concatenated records that carry their sort key. No operator changed for them, and
partial aggregation at the sites came for free. The price is that a group's collected inputs stay in memory, up to 32 MiB.
