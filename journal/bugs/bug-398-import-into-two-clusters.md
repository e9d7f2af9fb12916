# BUG-398: an import whose `--url` options name two clusters divided its rows between them

**Found by** a developer (a model), while looking for the mistake of [BUG-390](bug-390-urls-of-two-clusters.md) elsewhere.

**How it showed.** Both clusters had the table and an earlier import. The second cluster got 760 of 2,000 rows.

**Cause.** The jobs' connections were not compared. BUG-390's site call needs `REPLICATION`, which an importing user lacks.

**Fix.** With several `--url` options, the first connection commits a row with a random key in `import_progress`. Every later connection must find it before it writes:
those of the jobs, their reconnections, and the one that advances the sequences. A successful run deletes the row. That needs no new privilege, site or server version.

**Rejected on paper.** An advisory lock needs the site that its key selects, and ends with its holder's node, which an import must survive.

**Limits.** The cluster of the first URL that connects may get rows before the error. Several hosts in a single URL are not compared.

**Cost.** With several `--url` options, two more commits for each file, and one read for each connection.

**Test.** `test_import_writes_to_one_cluster` and `test_import_accepts_urls_of_one_cluster` in `tests/cluster/backup/test_mixed_cluster_urls.py`.
