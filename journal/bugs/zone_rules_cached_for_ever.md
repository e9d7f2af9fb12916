# Sites disagreed on a time zone after an update of its rules

**Found by** an independent tester (a model): one of two equal rows matched a condition, because one site had used the zone before the update.

**Cause.** Abseil keeps each zone, and each failure to find one, by its name until the process ends. A session also kept the zone of its `SET`.

**Fix.** `sql/types/zone_database` gives Abseil the name followed by the file's inode and change time, and a hook strips that again. A thread looks at a file at most once a millisecond, and a session reloads its zone
before each statement. A name without a file never reaches Abseil, which also ends a leak: each unknown name stayed in its map.

**Rejected.** A digest of the whole database in each operation would refuse every statement with a named zone while machines are updated, and JDBC sets one on every connection. A digest for each zone cannot cover
a name that a site reads from a row. So machines whose files differ still use their own rules, which the manual states.

**Test.** `test_time_zones.py`.
