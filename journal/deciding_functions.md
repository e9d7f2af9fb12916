# Functions that decide

## Problem

A booking that checks credit and picks a wagon had to return to the client for each decision. Run naively,
PL/pgSQL would still take a round for each statement, and one more for the commit.

## Decisions

**An own parser.** libpg_query parses PL/pgSQL only into JSON, and without a catalog. The parser here only
finds the boundaries of statements and expressions, and passes those to the SQL parser.

**Control flow stays at the gateway; results are futures.** Sending the program to the sites would need
it split by data dependencies, and the sites to talk to each other. Instead a statement queues its operations,
and the routine waits when it reads a variable. Three rules keep the order of errors:

- A check may be passed only if it is attached to the operation (`no_row_error`, `second_row_error`). Deferring
  it at the gateway was rejected: a later statement's error in the same round would hide it.
- An error at the gateway first sends the queue, whose errors take precedence.
- A block with handlers defers nothing, because assignments after a failed statement must not happen.

## Measured

With 100 ms between sites, two `UPDATE`s at two sites, each followed by `IF NOT FOUND THEN RAISE`, took
104 to 120 ms with their commit.

## Not done: the home write after the votes

A call that stores a remote result at the home site needs a separate WAN round trip for the votes. Proving
that the remaining statements touch only the home site needs values that are not known yet. A prototype
instead recorded which rounds of a plan have ever had a remote operation, asked for the votes in the last of
those, and repeated the statement if that was wrong. It saved that round trip (318 ms, then about 220 ms), but
changes the commit protocol and was not simulated enough to be merged. It is in commits 4ab3d41, 42e29a6 and ea452e5,
which are in the history but not in the tree.
