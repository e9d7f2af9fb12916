# Stale reads of a mirror hung 16 s after their source's disks had stalled (PWR-4)

An independent tester (a model) found it. A site keeps the versions at a mirror's last timestamp only if the source is not healthy, and a leader that could not commit still sent heartbeats.

A leader that has committed nothing for 10 s now sends nothing to other sites, in every mode. So a transaction whose entry takes longer than that to commit is aborted at its other sites.
The test is `test_stale_reads_of_a_mirror_outlast_the_stalled_disk_of_its_source`.
