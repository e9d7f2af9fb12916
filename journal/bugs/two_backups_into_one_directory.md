# Two backups wrote one directory

An independent tester (a model) started two commands with one `--output-dir`. Both wrote it and succeeded, and a failure of the later one would have removed the files of the earlier.

Each tested for an empty directory before either had written. The command now locks the directory first, as `archive` does. Cost: a command that cannot connect leaves an empty directory.
The test is `test_second_backup_into_one_directory_is_refused`.
