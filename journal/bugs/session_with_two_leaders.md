# A follower kept its session when a second leader had the same term

**Found by** `simulate --standby --node-changes`, on 2 of 500 seeds.

**Cause.** After a takeover, the previous voters can hear the new term through a one-way link, and elect leaders among themselves. Those never serve, but can repeat a term of the real group.
A follower reset its session only when the term changed. So it kept the sequence number and the matched index of the wrong leader, ignored the real one's state, and acknowledged entries that it lacked.
In both seeds a snapshot then replaced its log. Without one, it never caught up.

**Fix.** The session also ends when the leader changes. The follower then sees that it has missed a change of voters, and asks for a snapshot.

**Tests.** `FormerSoleVoter.LosesItsLearnerToTheRealLeaderOfTheSameTerm`. Under `standby`, the simulation compares a node's log only once it has caught up. That check fails on both seeds without the fix.
