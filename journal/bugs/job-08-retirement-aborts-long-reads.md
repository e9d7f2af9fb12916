# JOB-8: retiring a site aborted long reads

An independent tester (a model) read a table as `pg_dump` does, retired a site, and got 40001 "site 3 was removed" from the next read.

A closed site waited for transactions, archives and feeds, but not for snapshots. It now waits while any reader holds a timestamp from before it closed. Table leases would have covered only readers that use `LOCK`.
My first version used the holds of the version store, and waited for ever in the simulation, long after the last read. It now uses the timestamps that the sites name.

Cost: each retirement takes 3 s longer, in which the other sites report their readers, and 8 s after the last such reader. The test is `test_long_read_survives_the_retirement_of_a_site`.
