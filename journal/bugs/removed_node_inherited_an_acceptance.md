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

What remains: a removed leader serves if removed leaders of all other sites accept it before a current node answers. `docs/replication.md` states that limit.
