# A literal for a `regclass` parameter followed each caller's search path (PUB-4)

**Found by** an independent tester (a model), on 0.4.0. A reviewer (a model) added the case of a view.

**How it showed.** `DEFAULT make_number('ticket_numbers')` took numbers from another tenant's sequence, and `DROP SEQUENCE` ignored the default.

**Cause.** Dependencies, renames and printed definitions find object literals in the parse tree, which shows only casts and some built-in functions.

**Fix.** The binder reports each string that it converts to `regclass`, `regtype` or `regproc`, and a new view, default or routine is stored with that cast written out, as PostgreSQL prints it.
The code that reads stored text needs no binder, and a node of 0.4.0 gives the text the same meaning. Recording the literals only in the bindings was rejected: a dump would have printed them unqualified.

A text that 0.4.0 stored without the cast now resolves the name with the path of its definition. It has no dependency, and does not follow a rename, until it is defined again.

**Cost.** A definition that has such a conversion is bound once more, and a routine twice.

**Tests.** `object_literal.sql` and `test_generated_names.py`, against PostgreSQL, and `test_unrecorded_literal_keeps_its_search_path`.
