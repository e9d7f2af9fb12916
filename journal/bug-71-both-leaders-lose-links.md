# BUG-71: two sites stay apart if both leaders lose their links

**Found by** a developer (a model), in [partial failures](partial_failures.md), and reproduced by an independent tester (a model).

**How it showed.** After `local partition --wan-only` of both leaders of a two-site cluster, no cross-site transaction committed in 20 s, although all four followers had their links.

**Cause.** Neither leader hands over. It was not traced further.

**Open.** No fix was attempted yet.

**Tests.** `tests/regression/test_leader_links.py`, expected to fail.
