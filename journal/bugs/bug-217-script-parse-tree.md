# BUG-217: a script of PREPARE or DECLARE statements gets a false 53200

**Found by** an independent tester (a model). It came with the fix of [BUG-64](bug-64-connection-memory.md), and is in no release.

**How it showed.** One Query message with 500 `PREPARE` statements got 53200 on an idle node. So did the 26th connection that sent a script of 100.

**Cause.** The statements of a script share one parse tree, and each reserved all of it, so the charge was quadratic.

**Fix.** The node's reservation for a tree belongs to the tree (`ParseTree::shared_memory`), and that for a plan to its statement. Toward the connection's limit,
a statement counts its plan and its part of the tree, and the rest of the script counts once (`reserve_script()`).
Dividing the tree among its statements would not do: the last statement keeps all of it.

**Tests.** `test_script_counts_its_parse_tree_once` and `test_last_statement_of_a_script_keeps_its_parse_tree_reserved` in `tests/cluster/limits/test_connection_memory.py`.
