# REG-2, REG-3: a cluster file with one site turned the checks for old disks off

**Found by** an independent tester (a model). Simulation seed 7100276 had shown REG-3.

**How it showed.** A region that was rolled back to before `set-survival voters` acknowledged hundreds of writes before the first WAN connection was up (REG-2).
A founding site on an old copy served at once, although a second site had been added (REG-3).

**Cause.** `LineageGuard::set_topology()` accepted the site for good as soon as any topology had no other site. The first one that it gets is the cluster file's.

**Fix.** Only a leader decides that its site is the only one, after it has applied its log. Without a [position record](../position_record.md) it first waits 2.5 s from its start, for nodes that its log does not name.
`bootstrap` writes that record for a cluster of one site, so a new one starts at once.

**Cost.** The only site of a cluster serves 2.5 s later after a reboot or a restore.

**Tests.** `test_rollback_across_topology_changes.py`; `OnlySiteWithoutProofWaitsForUnknownNodes` in `lineage_guard_test.cc`.
