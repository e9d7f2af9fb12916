# `is_protected` stayed true while a needed disk was stalled (SUR-10, PWR-3)

Two independent testers (models) found it with `standby` and with `voters`. A node reported its commit index, which also covers entries that are only in memory. A witness counted if it had ever acknowledged an entry.

After 4 s without a sync, a node now reports its durable index instead, also for the choice of a successor. Always reporting that index was tried first, but `StandbyLoadTest`'s standby, whose syncs take 1 s, then lagged by over 4 s.
The limit had varied between 2 and 4 s, and is now 4 s.
A witness must have logged a segment of the last 4 s. It has no cost.
The tests are `test_site_is_unprotected_while_a_needed_disk_is_stalled` and `test_site_is_unprotected_while_the_disk_of_a_witness_is_stalled`.
