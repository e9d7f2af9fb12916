# Reads on a snapshot were not counted

250 plain `SELECT`s a second showed as 0 reads a second. Only the coordinator counted commits, and a read on a snapshot has none.
Counting in the snapshot service would miss reads that a mirror answers, and count a read of several sites more than once.

The router now counts each client transaction that commits without having sent a commit round, and the gateway's heartbeat carries the count.
A reader that released its locks for a snapshot has sent one, and is counted then. A count that is in flight during a failover is lost, like the term's other counters.
The latency columns still cover only coordinated reads.
