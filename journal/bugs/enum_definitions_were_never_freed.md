# Definitions of enums were never freed (GRD-14)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** 1,000 rolled-back `CREATE TYPE` statements left 217 MiB, and `ADD VALUE` left memory in the square of their number.

**Cause.** A `TypeId` is a plain number that stands for a definition, so nothing knew when one was unused.

**Fix.** Labels stay while a decoded column or type has them, or while they are among the last 32 MiB that were interned. The id, name and OID stay, and an equal definition gets the same id by its SHA-256.
A site clears its decoded programs when labels were freed. A statement that still has a replaced definition by then is planned again, or gets 40001.

| Rejected | Why |
|---|---|
| A reference count in `Type` | It is copied in every expression and value conversion |
| A limit on the bytes | One user's rolled-back statements would stop all enums until a restart |
| Writing unused labels to disk | The same growth, in another place |

**Remainder.** Each distinct definition still keeps about 400 bytes, up to the existing limit of 1,048,576.

**Cost.** Converting an enum's value takes a mutex and a reference.

**Test.** `test_past_enums_are_freed_and_current_ones_stay`.
