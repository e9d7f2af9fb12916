# BUG-350: the repair undid a `setval()` that had survived

**Found by** an independent tester (a model).

**How it showed.** Two sites were forced together, and only site 1 had lost a `setval()`. Site 2 then repeated `bigserial` ids. 0.3.0 did not.

**Cause.** Without a source, site 1 kept its own origin, and then counted as a source. Site 2 took that older origin, and reset its position.

**Fix.** A site without a source takes the furthest origin of the reachable sites, so the result does not depend on which finishes first. If all are reachable, only those that `list_complete_sites()` returns count.
A counter that gets another origin stays past its own last value. That covers a complete site which returns after the others have agreed on an older origin.

**Rejected.** The logs' evidence alone: it needs every site and cluster version 4.

**Cost.** A site that lost a backward `setval()` continues after its old last value, or is suspended if that is near the end.

**What remains.** If every site that still has a `setval()` is down during the repair, the repaired sites keep the older origin, and can reach values that were handed out after that call. Call `setval()` again. Waiting for them would keep a forced site from serving while another is down.

**Tests.** `test_surviving_setval_is_kept*` in `tests/regression/test_forced_recovery_sequences.py`. `test_setval_of_unreachable_site_is_repeated` is expected to fail.
