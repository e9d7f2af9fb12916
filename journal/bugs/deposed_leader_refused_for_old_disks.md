# A deposed leader's late messages stopped its site for good

**Found by** the simulation.

**Cause.** Another site takes messages of an old term that advance for 1.5 s as proof of old disks. Delayed messages can do that too. The deposed leader then accepted the refusal, although it had resigned, and its own site
dropped its messages. Only a verdict on its current leader clears a refusal, and the site could elect none without it.

**Fix.** A node without a leader ignores that refusal. A site on old disks gets it again whenever it has a leader.

**Limit.** A leader that is paused for that whole time, and reads the refusal before it resigns, still needs a restart.

**Test.** `lineage_guard_test.cc`.
