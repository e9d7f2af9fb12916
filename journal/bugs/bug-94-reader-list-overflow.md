# BUG-94: 64 other feeds cost a stopped feed its log

**Found by.** An independent tester (a model).

**Symptom.** After 64 runs without a cursor and 300 MB of log, a stopped feed got "fell too far behind".

**Cause.** A full `ReaderRegistry` evicted the longest idle reader.

**Fix.** That reader is merged into an overflow entry with the lowest needed index and the latest time.

**Cost.** Feeds that keep starting without a cursor hold up to `raft.reader_log_mib` of log.

**Tests.** tests/unit/site/reader_registry_test.cc.
