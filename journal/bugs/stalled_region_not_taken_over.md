# A site whose disks had stalled was never taken over (SUR-5, PWR-1)

Two independent testers (models) found it. The leader renewed its region lease with empty segments, which need no commit, so every witness refused the standby.

A leader that has committed nothing for 4 s now sends no such segment, and the takeover follows about 2 s later. So a stall of more than 6 s moves the site.
The test is `test_site_that_cannot_commit_is_taken_over`.
