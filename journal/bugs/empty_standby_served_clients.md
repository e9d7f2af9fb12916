# An empty standby served clients

**Seen** on 15 machines, after a region's loss under `standby`. Its nodes started empty, and took 55 s to install a snapshot. Meanwhile they accepted the region's clients, and sent each statement to the leader in the next region.
Those bookings held their locks for seconds, and the p99 of the other sites rose from 0.6 s to between 3.6 and 6 s. No result was wrong.

**Cause.** A node learned that it is a standby only from its own data.

**Fix.** Until it has caught up, a node also counts as a standby if its leader is in another region (`ReplicaReport::is_standby`). `tests/unit/node/replica_report_test.cc` has the cases.
