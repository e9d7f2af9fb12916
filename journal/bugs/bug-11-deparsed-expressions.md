# BUG-11: stored expressions lost their parentheses

Found by an independent tester (a model).

## Symptom

`USING (a OR b) IS NOT TRUE` stored the value of `a OR (b IS NOT TRUE)`. Checks, defaults and arguments of `EXECUTE` changed likewise.

## Cause

libpg_query 15-4.0.0 prints few of the parentheses that precedence needs. Its text also served as the identity of a subquery
in `GROUP BY`, so two different subqueries could count as one.

## Fix

`deparse_expression()` wraps every compound operand in a row constructor of one field, which prints as parentheses. It then parses
its result, and refuses the statement (0A000) unless the tree is the same. Subqueries are compared by their trees.

Two options were rejected. Cutting the text out of the statement needs end positions, which the parse tree lacks. A deparser of our
own would repeat the library.

The texts that 0.3.0 stored stay wrong, but their bound expressions are right. So `format_expression()` prints only from the bound
expression, and nothing binds those texts again. The exception is a default that calls a session function, which has only text.

## Cost

One more parse for each deparsed expression.

## Tests

tests/cluster/sql/test_deparsed_expressions.py. test_expression_round_trips.py puts each of about 90 forms into each operand of each other one.
