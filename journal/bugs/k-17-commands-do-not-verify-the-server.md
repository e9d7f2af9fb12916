# K-17: commands with `--url` did not verify the server

The manual admitted it: with libpq's default, `backup`, `archive`, `changes` and `import` exchanged all data with whoever intercepted the connection.

The program now sets `PGSSLMODE=verify-full` unless it is set. A parameter of `PQconnectdbParams` would have overridden the environment and service files; the variable has the lowest precedence.
Cost: a script without `sslmode` must name `ca.crt`, or choose another mode. The test is `test_commands_verify_the_server_by_default`.
