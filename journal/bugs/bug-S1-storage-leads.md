# BUG-S1: suspected storage bugs that were not reproduced

An independent tester (a model) listed these from reading. The code confirms the first two, but no test shows them.

| Suspicion | Change |
|---|---|
| After a failed sync and a restart, `interlock archive` syncs a page that Linux has marked clean, and a power loss then leaves a hole | It writes the last page again first |
| A start deletes the previous database before the checkpoint's new name is durable | It syncs `rows/` first |
| Log frames share 4 KiB physical sectors | None. A write repeats the earlier frames' bytes, so only a disk that destroys a sector in a power loss damages them. `docs/formats.md` states the requirement |
