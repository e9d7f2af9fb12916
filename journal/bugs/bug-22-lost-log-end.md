# BUG-22: a site of one node served old data after losing the end of its log

Found by an independent tester (a model).

**How it showed.** Without its newest segment, a node served 292 of 600 acknowledged rows and logged nothing. A truncated segment did the same.

**Cause.** Recovery took any end of the files for the end of the log.

**Fix.** `log/end` has the number of the last durable frame. It is written between the frame's sync and its acknowledgement, and recovery refuses a log that
ends earlier, unless `--force-recovery` accepts the loss. Frames say that the file must exist, so losing both is noticed too. Other options:

| Option | Why not |
|---|---|
| A marker at a graceful stop | It misses a kill |
| The name and size of the newest segment | It misses frames that turn into zeros |
| A sync of `log/end` beside that of the frame | A power loss between the two would look like damage, and stop the node |

At first `log/end` was synced once a segment, so a power loss and damage to the last frames together went unnoticed. A damaged last frame and a torn one leave the same bytes, so only a
second durable write before the acknowledgement can tell them apart. A site of one node now makes it. A larger site has other copies.

**Cost.** One unsynced write of 21 bytes for each frame, and one sync for each segment. Single-row commits of one client took 0.64, 0.63 and 0.68 ms before, and
0.54, 0.75 and 0.72 ms after, in alternating runs on a busy machine. A node of a larger site with such damage stops, where it used to catch up.
With the second sync, their medians were 5.17, 4.94 and 5.19 ms, against 2.36, 3.97 and 2.17 ms for 0.3.0, in alternating runs on an overloaded machine. That includes this release's other changes.

**Tests.** `tests/cluster/storage/test_log_damage.py` and `test_lost_files.py`; `LogStoreTest.ReportsEveryLostSuffixOfDurableFrames`.
`LogStoreTest.DiscardsLastFrameWhicheverSectorIsTorn` tore a frame that had been acknowledged. It now also puts back the earlier `log/end`, as a real torn write leaves it.
`test_damaged_last_frame_is_reported_after_a_power_loss` put back an earlier `log/end` unconditionally, which no power loss does to a synced file. It now does so unless it has traced the sync.
`test_commit_is_not_acknowledged_before_the_log_end_is_durable` checks the order.
