# OPS-4, OPS-5: `import` swapped day and month in ranges, and altered `citext`

An independent tester (a model) imported `[01/02/2026,05/03/2026)` with `--date-order dmy` and got January 2. `""` became NULL in a `citext` column, and spaces were trimmed.

The importer had a list of types, which the types of 0.4.0 had not joined. It now classifies by the category of the type's scalar, and passes every element of an array, bound of a range and amount of an interval
through the rules of a plain cell. An enum's text is kept if it is a label, and otherwise trimmed as before.

Cost: a file with decimal commas and an array such as `{1.5}` is now refused, as a contradiction. `test_import_types.py` has every type, with its array, and fails when the server gains one.
