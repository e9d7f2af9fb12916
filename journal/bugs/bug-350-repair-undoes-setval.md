# BUG-350: the repair undid a `setval()` that had survived

**Found by** an independent tester (a model).

**How it showed.** Two sites were forced together, and only site 1 had lost a `setval()`. Site 2 then repeated `bigserial` ids. 0.3.0 did not.

**Cause.** Without a source, site 1 kept its own origin, and then counted as a source. Site 2 took that older origin, and reset its position.

**Fix.** A site without a source takes the furthest origin of the reachable sites, so the result does not depend on which finishes first. If all are reachable, only those that `list_complete_sites()` returns count.
A counter that gets another origin stays past its own last value. That covers a complete site which returns after the others have agreed on an older origin.

**Rejected.** The logs' evidence alone: it needs every site and cluster version 4.

**Cost.** A site that lost a backward `setval()` continues after its old last value, or is suspended if that is near the end.

**A site that was down.** If every site with the `setval()` was down during the repair, the repaired sites kept the older origin for good. They now compare the origins again once all sites are reachable, with those of the sites
that have lost nothing, and skip values in each sequence that gets a new one. A returning site that is forced too no longer takes the older origin from them.

**What remains.** Until then they can reach values that were handed out after that call. No reachable log shows whether there was one, so the only other choice is to refuse `nextval()` for every sequence after any
forced recovery while a site is down. That would stop the inserts of most tables, which `test_surviving_setval_is_kept` requires to work.

**Tests.** `test_surviving_setval_is_kept*` and `test_setval_is_repeated_when_its_site_returns` in `tests/cluster/recovery/test_forced_recovery_sequences.py`. `test_setval_of_unreachable_site_is_repeated` was expected to fail in 0.3.1.
