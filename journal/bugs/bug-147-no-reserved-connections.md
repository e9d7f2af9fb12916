# BUG-147: no connection was reserved for an administrator

**Found by** an independent tester (a model).

**How it showed.** At `sql.max_connections` an administrator got 53300 too. PostgreSQL reserves connections.

**Cause.** The node counted a socket when it accepted it, before it knew the role. So sockets that sent one byte filled the limit too.

**Fix.** `ConnectionLimiter` counts a connection once it has authenticated, and gives superusers 3 slots beyond the limit. PostgreSQL's reserve is within
the limit, but that would refuse pools that fit 0.3.0. Superusers who fill the limit alone get no reserve. When the sockets run out, a new one replaces the oldest that has not authenticated.

**Cost.** A client that is refused authenticates first, unless the reserve is full too.

**Tests.** `tests/cluster/limits/test_connection_limit.py`.
