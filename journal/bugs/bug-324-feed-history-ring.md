# BUG-324: a feed could not resume after 65,536 schema changes

**Found by** an independent tester (a model).

**How it showed.** After 66,000 changes in 6 minutes it exited with "fell too far behind", well within the documented 24 hours and 8 GiB.

**Cause.** A resumed feed undoes later schema changes with the catalog history, which is a ring of 65,536 rows.

**Fix.** Each history row is also in the log that the sites keep for the feed. The feed reads the replaced rows from there, keeps the earliest value of each key, and starts again at its cursor.
A larger ring would only move the limit, and stay on disk for good.

**Cost.** Such a feed reads the log up to three times. No format changes.

**Test.** `test_feed_resumes_after_more_changes_than_the_catalog_history_has` in `test_feed_resume.py`.
