# BUG-50: two sessions held one advisory lock if a clock was ahead

**Found by** an independent tester (a model).

**How it showed.** A node whose wall clock was 70 s ahead took a held exclusive lock, and both holders committed.

**Cause.** The site compared an expiry time from the holder's wall clock with the requester's wall clock.

**Fix.** From cluster version 4, the site stamps each lease with its leader's monotonic clock, and compares it only with that clock (`kv::LeaderTime`). A stamp of an
earlier leader counts from the start of the present term. The holder trusts a lease for 25 s of its own monotonic clock, from before it sent the request.

**Rejected.** The site's wall clock can jump too. A requester could evict a holder whose stamp it has seen unchanged for 60 s, but a client that calls
`pg_try_advisory_lock()` once per connection would never get a failed node's lock.

**Cost.** The row's format changes. A failed node's locks last until 60 s after the site's last election, if that is later. Wall clocks still count during a rolling upgrade.

**Tests.** `tests/cluster/locks/test_advisory_lock_clocks.py`, and `test_only_leases_of_failed_node_expire` in `test_advisory_lock_lifetime.py`, which guards the expiry itself.
