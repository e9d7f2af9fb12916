# A leader crashed after a site was retired

**Found by** the simulation (`--site-retirements`, seed 3). No release has it.

**Cause.** The tuner drops a retired site's last report, but keeps its windows for 20 s. The search for peers looked up the report of every site with a window. The port of 344e2b7 had omitted that file's check.

**Test.** `TunerTest.LearnsAfterASiteIsRetired`.
