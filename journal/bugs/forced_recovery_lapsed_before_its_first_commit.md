# A forced recovery lapsed before its first commit

The simulation reported a site without a leader for `--forced-recovery` seed 138. The forced node won its election and was isolated at once,
so it resigned while both other disks were still empty. The election had cleared `force_recovery`, and two empty disks allow no other kind of election.
The site stayed down until an operator would restart that node with the option again.

The leader now keeps the option until its first entry commits, or until it follows another leader. A follower counts toward a commit only when it has caught up,
so a regular election is possible from then on. Before then the leader has acknowledged nothing that a second forced election could lose.

A wrong guess: that the recovery job repeated a failing step. It was waiting for the site without a leader.
