# PWR-5: `list-losses` exited with 0 on a full disk

An independent tester (a model) redirected it, `status --json` and `hash-password` to a full disk, and got status 0 and an empty file.

Nothing checked the last flush of `stdout`. `main` now does, for every command. It costs nothing. The test is `test_command_fails_if_its_output_is_not_written`.
