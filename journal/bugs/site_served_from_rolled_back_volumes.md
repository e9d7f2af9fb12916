# K-2, K-3, K-6: a site served from old disks while no other site answered

**Found by** independent testers and a reviewer (models). Earlier releases documented it in place of a fix.

**How it showed.** All volumes of a site were rolled back, and it started during a partition. After 2.5 s it served without acknowledged rows, and acknowledged writes that were later lost.
Removed nodes on old disks (K-3), and copies from before 0.3.1, which have no mark (K-6), did the same.

**Cause.** Nothing on a disk separates a rollback from a restart, and a restart in a partition must serve.

**Fix.** The [position record](../position_record.md), which also lists the costs. Disks that it proves old elect no leader. A site without proof waits for another site, by default.

**What remains.** Each case needs state that no reachable machine has.

- After a reboot, only sites answer that never heard of the lost commits, or there is no other site.
- Unmarked old disks elect a leader after a reboot, which serves nobody. If no other site has refused it yet, its later term can still overwrite a current disk that returns alone (the rest of K-6).
  **This one is open, and a fix exists to try:** treat a start without proof as that of a copy, whose branch id keeps the two apart, but let one site's acceptance suffice. A mark that is set only after the election would not do:
  a node that crashes before it is marked would be kept apart from its own branch. `test_current_disks_return_one_at_a_time_beside_rolled_back_volumes` shows it.
- All data directories of a site moved to other machines, and the earlier machines start with the earlier directories, without a reboot. They are a site in a partition.
- A site that `restore-site` has replaced, that has not rebooted, and that reaches no node, is a site in a partition (the rest of K-3).

**Tests.** `test_position_records.py`, `position_record_test.cc`, and the planted defect `position_record_ignored`. `test_unnoticed_rollback_never_serves` replaces the test that asserted the missing row (K-54).
The other tests of old disks now erase the records, so that they still reach the checks between sites.
