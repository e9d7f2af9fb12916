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

**The home write after the votes.** Proving that the remaining statements touch only the home site needs the
values of variables that are not known yet. A plan instead records which of its rounds have ever had a remote
operation, and asks for votes in the last of those. The record only grows, so it causes a bounded number of
repeats, and it serves `WITH` and SQL functions too. To a participant this is a commit round whose home part
ends late, so no record or message between sites changed. It is limited to implicit transactions, where no
later statement can need a site that has voted.

