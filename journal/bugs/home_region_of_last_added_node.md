# A move to new machines made the standby's region the home (REG-7)

An independent tester (a model) found it. Without a node in the chosen region, the home was that of the last node, and the manual lists the standby last.

It is now that of the first joining node, and the end of the change stores it. Stored topologies keep their homes. The test is `test_first_new_node_gives_the_home_region_of_a_site_that_replaces_all_nodes`.
