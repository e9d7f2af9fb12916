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
| A sync of `log/end` for each frame | It doubles the syncs of every commit |

This also narrows the limit on a damaged last frame. What remains needs two faults: a power loss, before the kernel has written `log/end` back, and damage to those same last frames.

**Cost.** One unsynced write of 21 bytes for each frame, and one sync for each segment. Single-row commits of one client took 0.64, 0.63 and 0.68 ms before, and
0.54, 0.75 and 0.72 ms after, in alternating runs on a busy machine. A node of a larger site with such damage stops, where it used to catch up.

**Tests.** `tests/regression/test_log_damage.py` and `test_lost_files.py`; `LogStoreTest.ReportsEveryLostSuffixOfDurableFrames`.
`LogStoreTest.DiscardsLastFrameWhicheverSectorIsTorn` tore a frame that had been acknowledged. It now also puts back the earlier `log/end`, as a real torn write leaves it.
`test_damaged_last_frame_is_reported_after_a_power_loss` shows what remains, and is expected to fail.
