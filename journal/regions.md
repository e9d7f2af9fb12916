# Regions

**Problem.** A site's number also stood for its location. Five comparisons in the node chose a WAN or a LAN link by it, and the local proxy took its delays
and partitions from it. A site with voters or standbys elsewhere needs the two apart. A search for comparisons of two sites found them all.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What has a region | Each node | The site, with exceptions for some nodes. That is two mechanisms, and a site that moves would have no single value |
| Its form | A number from 1 to 63 | A name. The local cluster needs a position on its ring and a bit in its partition mask, and nothing else reads it yet |
| The default | The site's number, and the file omits it then | Always writing it. Release 0.3.1 refuses an unknown key, so a rewritten file would stop a rolling upgrade halfway |
| After the first change | The checksum covers it | Editable, like a host. A promise to survive a region's loss will depend on every node agreeing |
| A peer that the node does not know yet | Local | Remote. It only selects the thread that reads the connection, and a local cluster applies its partitions to local peers in the node |

## What still compares sites

`site::NodeMonitor` separates the nodes of its own site from the leaders of the others. That is a role, not a location: it picks successors among the former. It now counts
majorities among Raft's voters, and skips removed nodes. Round trips between leaders are measured, and the tuner groups sites by their load, so neither had to change.

## What a site in several regions needs

`kv::validate_topology()` refuses it, in one place. The transport is ready: Raft's messages to another region already take the WAN address, congestion control and thread, and the proxy
delays and cuts them. These still assume a LAN:

- the timeouts of `raft::Options`, and the deferred flush to followers that the majority does not need;
- `NodeMonitor`'s peer timeout, and `SuccessorSelector`, which has no preference for the home region;
- the choice of the next leader in `raft::Leader::start_transfer()`;
- the simulation's network, whose latencies are by site.

## A gap in local clusters

Two sites in one region bypass the proxy, so `partition --site` drops their messages in the node. That covers the control and bulk streams. A mirror's stream passes until
its subscription ends.
