# A new feed or archive started before the other nodes knew it

**Found by** `test_readers_resume_after_each_node_restarts`, once on a busy machine. After a failover, the archive was at index 406, and the new leader's log started at 407.

**Cause.** The leader answered a new reader at once, and logged it at its next sweep, up to 100 ms later. A follower with a checkpoint in between truncated its log past the reader,
if `raft.retained_log_mib` allowed that. If the leader failed in between, no node kept the log for a feed that had stopped after its first cursor.

**Fix.** The leader logs the reader at once, and sends the start position when that record is applied.

**What remains.** A new archive starts at the oldest entry of the leader, which another node may lack. Until it has caught up once, a failover can end it with "fell too far behind".

**Test.** `test_next_leader_knows_a_reader_that_has_its_start_position`.
