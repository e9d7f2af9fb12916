# An index build could not publish beside continuous schema changes

**Found by** `test_slow_change_commits_beside_quick_ones[index]`: one index in 120 s, beside 580 `ALTER TABLE`s.

**Cause.** The last step read the catalog and then changed it with that version, without the schema lock. So it raced with the next change in the queue, and won only while
that change was slower to reload the catalog. [Loads without locks](../transaction_catalog.md) changed those odds.

**Failed attempt.** Taking the lock only after the step had lost once. Its first try then outdated the change that held the lock, always the same client's, and that client starved instead.

**Fix.** The step always shares the schema lock, from its read of the catalog to its commit.
