# Two invariants for `standby`

## Problem

Random faults had lost nothing in 1.8 million bookings. Independent testers (models) then lost acknowledged commits in five ways with aimed faults: SUR-1 to 4 and REG-1 in `bugs/`.
Each time a node inferred that its log was current, or that another region had it.

## An epoch has one log, with every witnessed entry

A flag of each process said that it had once followed a primary. It stayed set in a follower that outlived two old disks, and was not yet set in a node that had just restarted.

| Option | Result |
|---|---|
| Clear the flag in each node that takes part in a unanimous election, as the review proposed | A voter does not know how an election was counted, and one that misses the winner's messages never learns it. A handover would also need each follower's flag |
| Start a new epoch's terms at each unanimous election | Old disks would then use the terms of a takeover, and depose its leader |
| Mark the winner's first entry | Raft's first entry is empty in every release, and a configuration cannot precede it |
| **Keep the term of the last unanimous election with the admitted incarnations** | Chosen. That table already travels with every message of a leader, and with each record from which a process resumes |

A leader continues the epoch if its log has a primary of that *restart term* or a later one. The same test decides whether a voter may campaign, and an adopted epoch is void after another restart.
This would have made a quick restart of a leader need every other site, so a recovering candidate now leaves the election to a majority that has kept running.
The review had the voters refuse it. But followers do not hear each other, and the candidate sees all their answers.

A log without a stream needs another proof, because the witnesses' indexes cannot be compared with it: an old disk can start a stream in the same term as the real one, and grow past any index.
A mark in the stream's record until its first receipt would have worked, with a new cluster version and no effect on the disks of 0.4.0.
The lineage guard already compares such logs exactly, so a stream starts only once another site has accepted the leader. One site suffices, since a protected site is known to all.

## Only a durable index in another region protects an entry

Raft had supplied the index of its *permanent learners*, which are the leader's own followers during a move. It now supplies the index of any set of nodes, and the site selects them by region.
The tails follow a majority of the running ones, so that one slow standby of three delays nothing. During a replacement they also follow the nodes that stay.
