# A command failed if its first node failed during the login

**Found by** starting each command in a loop, while the leader of a site of 3 nodes was killed, restarted or paused every 3 s.
`backup`, `archive`, `changes`, `import` and `topology refresh` failed in 20 of 1,017 starts, with a lost connection or 57P01.

**Cause.** These commands retry their work, but made one attempt at the first login and query, so that a wrong password or address fails at once. libpq tries no further host after it has reached one.

**Fix.** `retry_initial_requests()` makes up to 3 attempts, 250 ms apart, within 10 s. `local up` uses it too. A wrong password now takes 0.5 s longer to report: libpq gives no SQLSTATE for a failed login.

**Test.** `test_initial_retries.py`. The same loop then had no failure in 1,313 starts.
