# Returning clients to a restarted node

**Problem.** After a rolling restart, 299 of 300 connections were on one node, whose gateway threads then did the whole site's work. The protocol has no redirect, so a server can only close a connection.
The options were compared by reasoning. Only the last was built.

| Which connections to close | Why not |
|---|---|
| Any, while a node has more than its share | `pgbench`, and any program with one host or without a pool, would fail in a healthy cluster |
| Those older than the restarted node | The same programs would fail when another node restarts |
| Those accepted while another node was silent | A stopping node closes its clients up to 6 s before it falls silent, so the interval must start earlier, and then includes programs that merely started then |
| **Those accepted between the last report of a node that had clients and its return** | Chosen. Nearly all of them have just survived the same error |

A node reports its count once a second, and only with at least 16 connections, so an idle cluster sends nothing. A report has the time for which its sender has accepted clients, which shows a restart, an isolation and a canceled removal alike.

Refusing new connections with 57P03 would also move clients that try their hosts in a fixed order. It was rejected, because it refuses clients that have one host. Such clients start on one node anyway.

Clients that take the hosts in turn all go to the next node, which gave 100, 200 and 0 on paper. So a node also counts the connections that it accepts while another one releases.

**What an application sees.** A pool checks a connection only after it has been idle, so a busy application gets the 57P01 as an error, once for each moved connection. Closing only idle connections would move no busy client.
A fatal 40001, as PostgreSQL's hot standby sends, would reach retry loops, but those that retry on the same connection would fail all the same. Neither was built.

**The history checker** reported these errors as `non_retryable_error`: 11 in 40 s on 2 sites with 38 clients a node and two restarts, and none with `sql.rebalance_clients=false`.
For release 0.4.0 it accepted one only if a node of the same site had a fault with at least 16 connections, the connection is no older than that fault, the error
comes between 5 s after the fault's start and 120 s after its end, and no statement of the transaction had a result. Such a transaction counts as aborted, so any effect is an anomaly.
The setting is [off by default](bugs/healthy_nodes_closed_connections.md) since then, and the checker accepts none.
