# OPS-14, JOB-5: after `remove-site --force`, a schema change never ended

Two independent testers (models) removed a site during a job. A change whose job was stored there stayed half done, and an index build at another site retried the removed one for ever.

Only a new leader looked for changes without a job. The topology's job now does so after each change of the sites, as a recovery does at its end. An index build drops the spans of a site that no longer
has rows of its table. Recording the recovery epoch would have rolled back builds that can finish. Cost: none without an unfinished change.
The test is `test_job_ends_after_the_removal_of_a_site_that_it_needs`.
