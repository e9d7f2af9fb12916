# OPS-10: `remove-site --force` discarded a site that was serving

An independent tester (a model) partitioned a site, which still committed for its clients, and removed it with `--force`.

The only proof of the loss was one failed call from one gateway. Now the command refuses while any node of the site answers `/health`, and `interlock_abandon_site()` while any
other site hears it. A site that is cut off from the other sites and from the command still looks lost; nothing can tell it from one.

Cost: up to 2 s more after the site's last message. A site without a majority must be stopped first.
The tests are `test_partitioned_site_is_not_removed_by_force` and `test_site_without_a_leader_is_not_removed_by_force`.
