# HIS-2: a site's retirement invalidated a feed's cursor of 11 s ago

An independent tester (a model) stalled a consumer during a retirement. Its stored cursor was then refused, although the manual promises the cursors of the last minute.

The feed released a closed site after a separate delay of 10 s, which also ran while its output was blocked. It now counts the same progress reports as for the other sites' logs, and keeps sending heartbeats meanwhile.
Cost: with a feed, a retirement takes 50 s longer. The test is `test_recent_cursor_resumes_across_a_retirement`.
