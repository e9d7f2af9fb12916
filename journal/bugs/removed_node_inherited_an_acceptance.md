# A removed node inherited the acceptance of another site's removed nodes

The simulation reported "removed node serves" for `--node-changes` seed 13, and for `--integrity-clients --mirrors --node-changes` seed 6021.
The removed nodes of two sites had restarted on old disks, and each group had elected a leader. The two leaders accepted each other, and the followers
recorded that. A current node then answered each leader with the topology, which stopped only that leader. Its successor already had the acceptance,
and served old rows for the round trip until its own answer came.

The first guess was that the acceptance came from a source that `receive_verdict` knew to be wrong. No such verdict is needed: two groups of old disks need not contradict each other.

| Option | Result |
|---|---|
| Every new leader waits for an acceptance | Not tried: each failover would take a round trip more, and 2.5 s while the other sites are down |
| An acceptance holds for later leaders only after the leader of one term has stayed accepted for 1 s | Chosen. A removed leader that reaches a current node does not last that long. Only a node that leads soon after its start waits |

## The acceptance of all sites ended the wait

That left one case: a removed leader served at once if removed leaders of *all* other sites accepted it, although a current node's answer was on its way.
`--node-races` reproduces it with two sites and an answer that is 300 to 800 ms late: 3 of 5 seeds read the old row.

The wait for an objection ended when every *site* had accepted. But an objection can come from any *node*: a current one drops a removed node's messages, and sends it only the topology.
So the wait now ends early only if the leader also hears every node of its topology. In a healthy cluster their probes arrive within 200 ms and a round trip. With a node down, a site that has
started whole waits the 1 s that it already waited with a site down.

**What remains, for a reviewer.** Removed nodes serve if no current node that they know answers within that time. No rule can do better without giving up service in a partition:

1. It takes a rolled-back disk. A change commits on a majority of the earlier voters, and empty disks may not be a majority of an election. So with only the last disks of removed nodes, and empty ones,
   some voter of each earlier configuration has its end, and refuses the unanimous election.
2. Take the cluster at the time of those disks, stop it, and start the same nodes while the others are down. Each of them has the same disk and cluster file, and receives the same messages, as in the faulty case.
   Promise 4 requires that cluster to serve.

That is the limit "rolled-back volumes" of `docs/guarantees.md`.
