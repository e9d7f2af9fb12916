# BUG-101: an asynchronous libpq client waited forever over TLS

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** psycopg 3 never received the end of some results of tens of kilobytes.

**Cause.** The server sent TLS records of 16 KiB. libpq may read only 8 KiB at once, and then waits for its socket, while the rest of the record is in its TLS library.

**Fix.** Records to SQL clients have at most 8 KiB, the size of PostgreSQL's send buffer.

**Cost.** Twice as many records for a large result. Not measured.

**Tests.** `test_asynchronous_libpq_client_receives_the_end_of_a_large_result_over_tls` in `tests/cluster/clients/test_connections.py`.
