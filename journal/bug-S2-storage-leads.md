# BUG-S2: suspected storage bugs that were not reproduced

An independent tester (a model) listed these from reading. The code confirms the first three, but no test shows them.

| Suspicion | Change |
|---|---|
| A restarted leader sends a snapshot before it has replayed its log, so the rows are ahead of the snapshot's index. A follower that has not restarted keeps versions on top of those rows | After any snapshot, a node keeps no versions until it has applied an entry of the sender's term. Delaying the snapshot was rejected: the leader may need that follower to commit anything |
| After a failed sync and a restart, `interlock archive` syncs a page that Linux has marked clean, and a power loss then leaves a hole | It writes the last page again first |
| A start deletes the previous database before the checkpoint's new name is durable | It syncs `rows/` first |
| Log frames share 4 KiB physical sectors | None. A write repeats the earlier frames' bytes, so only a disk that destroys a sector in a power loss damages them. `docs/formats.md` states the requirement |
