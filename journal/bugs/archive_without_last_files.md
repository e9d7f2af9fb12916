# A restore did not notice that an archive's last files were missing

A review of the manual (by a model) found this caveat: `restore-site` and `--to-time latest` restored an earlier state from an incomplete copy, and `restore-site` fenced the site for good.

Nothing recorded where an archive ends. `archive.json` now has the number of each site's newest file, and both commands refuse an archive that lacks it. A last file that was cut short still looks like an interrupted write.
Cost: one synced file for each 128 MiB of archive. The test is `test_archive_without_its_last_file_is_refused`.
