# The cluster file and the commands that change the topology

## Problem

The cluster file defined the sites and nodes. Once a catalog row does, the file is a copy that can be outdated, yet a new node
has nothing else to start from. A command can also be killed between its transaction and its write of the file.

## The file

| Option | Result |
|---|---|
| The operator edits the file, and the nodes follow it | Rejected: two files can disagree about a quorum |
| The command writes the file first, and then starts the change | Rejected: after a failed start, the file names a node number that another change may take |
| **The command writes only a topology that it has read from the cluster** | Chosen. A file can be old, but never wrong. Certificates are written before it, so a listed node has one |

The checksum covers the structure and not the addresses, because an operator must be able to repair those while a site has no leader.
It detects mistakes; certificates are what keeps strangers out.

## Repeating a command

A command keeps no state. It advances the cluster's topology to the end of the running change, and checks whether that has the requested
result. New nodes are recognized by their addresses. This does not work for `cancel`: the reversal of a change of nodes looks like any other such
change, so a second `cancel` reverses it again.

## When a leaving node closes its connections

| Option | Result |
|---|---|
| As soon as it is `leaving` | The first design, not built. In a move, every node is leaving before any new one has started, so the site would be down |
| Once the new nodes vote and have built their mirrors | Their mirrors were still on standby. In three moves at 450 bookings/s on 3 sites, 9, 6 and 122 statements took over 40 ms while the clients moved; in a fourth, 606 |
| **Once those mirrors are also current, or 5 s later** | 0, 0 and 1, alternating with the first three runs on a busy machine. The change took as long, 6.2 to 6.5 s |
