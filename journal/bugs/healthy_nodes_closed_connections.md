# K-33: healthy nodes closed connections by default

**Found by** the history checker, which was then taught to excuse it, and a review of the project's records.

**How it showed.** After another node's restart, a healthy node answered the next transaction of each displaced client with 57P01, which no pool retries.

**Cause.** [Returning clients](../client_rebalancing.md) was on by default. A client of a healthy node must get a commit or a retryable abort.

**Fix.** `sql.rebalance_clients` defaults to false. The checker's exemption is deleted, so it reports every such error again.

**Cost.** After a restart, connections stay unbalanced until their pools replace them.

**Test.** `test_no_connection_is_closed_by_default` in `tests/cluster/operations/test_client_rebalancing.py`.
