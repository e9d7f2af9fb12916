# BUG-107: malformed mirror data or table descriptors stopped the node

**Found by** two fuzzers, during [the unreleased work](../unreleased_work.md).

**How it showed.** A malformed batch of a mirror's stream failed an assertion. A table descriptor whose key names a missing column was read out of bounds.
Only a defective peer or undetected damage can supply either.

**Cause.** The decoders trusted their input.

**Fix.** They throw an error. A mirror that meets one is discarded and copied again.

**Cost.** None.

**Tests.** `tests/unit/mirror/malformed_stream_test.cc`, and `RefusesTableWhoseKeyNamesAMissingColumn` in `tests/unit/sql_site/catalog_test.cc`.
