# SIT-2: a retirement never ended beside a feed that ran for under a minute at a time

**Found by** an independent tester (a model), who read the fix of HIS-2. No release had it for runs above 10 s.

**How it showed.** A batch job ran `changes --cursor` for 20 s at a time. The site stayed `closed`, which also blocks every other change of the topology.

**Cause.** The feed keeps a closed site for a minute, and each new process started that minute again.

**Fix.** The cursor has the part that has passed. An idle feed prints a cursor only every 10 s, so shorter runs on an idle cluster still make no progress, as in 0.4.0.

**Test.** `test_retirement_beside_short_feed_runs.py`.
