# K-20, K-29: a site with intact disks stayed down

**Found by** independent testers (models).

**How it showed.** One node was down and a second crashed, or the leader crashed during a follower's graceful restart (K-20). Or `chmod` between a crash and the restart made the directories look copied (K-29).

**Cause.** No restarted process could show that its disk was current.

**Fix.** The [position record](../position_record.md) shows it, unless the machine has rebooted.

**What remains.** A stop that chose a witness, because the third node was already down, needs that witness's process or all three nodes.

**Tests.** `test_crashed_site_serves_alone` and `test_change_of_permissions_after_a_crash_makes_no_copy` in `test_position_records.py`; `test_stop_witness.py`.
