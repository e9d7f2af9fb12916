# BUG-186: record fields and domains in signatures lost their length or scale

**Found by** an independent tester (a model).

**How it showed.** `r.price := r.price / 3` kept 20 digits in a `numeric(8, 2)` field of a record. So did a function that returns a domain of that type.

**Cause.** A record's field and a routine's signature kept only the base type, which is right only for a plain type in a signature.

**Fix.** A field has the type and the domain of its query's column. A routine stores the domains of its signature, and each call applies their modifiers.
A routine that was created before cluster version 4 has no stored domains until it is replaced.

**Cost.** The first fix caused [BUG-188](bug-188-false-field-types.md).

**Tests.** `type_modifiers` in `tests/cluster/sql/test_evaluation_order.py`.
