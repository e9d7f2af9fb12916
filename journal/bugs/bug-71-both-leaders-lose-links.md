# BUG-71: two sites stay apart if both leaders lose their links

**Found by** a developer (a model), in [partial failures](../partial_failures.md), and reproduced by an independent tester (a model).

**How it showed.** After `local partition --wan-only` of both leaders of a two-site cluster, no cross-site transaction committed in 20 s, although all four followers had their links.

**Cause.** A follower counted as connected only if it heard the other site's leader. With both leaders cut off none did, so none was better than its leader.

**Fix.** A follower that lacks a site's leader probes all of that site's nodes, and each probe says which nodes its sender hears. A two-way link to any node of a site
ranks after the links to leaders. One site moves for that, and the other then moves by the earlier rule. A leader with working links has such a link too, so a site
without a leader moves nobody else's.

**Cost.** While a site is unreachable, each follower sends it three probes every 200 ms instead of one.

**Tests.** `tests/cluster/replication/test_leader_links.py`.
