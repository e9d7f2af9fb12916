# One stream for mirrors and witnesses

**State: only [witnesses](standby.md) get segments.** Mirrors get one copy for each WAN link from a [relay of the existing batches](mirror_relay.md), and read their entries in place.

## Problem

Each of the 21 nodes of other sites subscribes to a site's leader by itself, and gets a filtered, rebuilt `EntryPayload`. So a write crosses each WAN link three times, and is parsed 21 times.
A site's witnesses will need the same records, unfiltered, at the same Raft indexes, and in order with the site's other messages. Two streams would double the bytes and the work of the leader's busiest thread.

## Decision

**A leader sends its committed entries once to each other site's leader, as they are in its log, inside the messages that it already sends there.** That leader passes them to its followers over the LAN.

A *segment* is a run of consecutive entries. Integers are little-endian.

| Size | Field |
|---|---|
| 1 | Format version, 1 |
| 1 | Flags: `is_filtered`, `is_compressed` (LZ4, of the entries only), `omits_entries` (only the position, of entries that are witnessed already), `resets_tail` (the reader drops its tail and continues after a gap) |
| 2 | Source site |
| 8 | The sender's epoch, for the fence: 0 until the site's first takeover |
| 8, 8, 8 | Epoch, term and index of the entry before the first. A reader whose position differs has a gap |
| 8, 8 | Epoch and term of the last entry, which give the reader's new position. A takeover entry begins a segment, so all entries have that epoch |
| 8 | The witness set at the last entry, one bit for each site. Adoption needs it even if the entries are omitted |
| 8 | The index that the standby has acknowledged, up to which a witness drops its tail |
| 8 | The source's witnessed index; its commit index without survival |
| 8 | The newest closed timestamp in the segment, and |
| 4 | its age in µs when sent. With these a reader knows its lag without reading an entry |
| 4, 4 | Count of entries, and their size without compression |
| | For each entry: its varint term, a varint size, and its payload |

The payload stays byte for byte as in the source's log, because a standby completes its own log from these bytes. It is an `EntryPayload`, or Raft's own empty or configuration entry, which mirrors skip.
The one exception is a witness entry, which keeps only its segments' headers, for the standby too. Readers do not build messages from it. They walk its fields in place, and
take each `writes` field as a view, which is already flat.

## Rules

1. **Receivers filter.** A mirror skips the writes of other key spaces by their first 8 bytes.
2. **Without survival the sender may filter,** and sets `is_filtered`: it omits unmirrored tables and gateways' results, and sends nothing if no table is mirrored. A filtered segment never counts as witnessed. It is encoded once for all readers.
3. **With survival** the receiving leader logs the segment in a witness entry, so Raft takes it to the followers, and each node's mirror reads it from its own log. A mirror then cannot pass what its site has logged. A witness entry leaves its region without the segment's entries.
   **Without survival,** and from a site of which it is no witness (which sends it only witnessed entries), the leader forwards the same bytes in its next message to each follower, unlogged. A mirror's code is the same in both modes.
4. **A slow mirror never delays a commit or a witness.** Applying is behind a bounded queue. When that overflows, or at a gap, the node catches up through a subscription of its own, which returns segments too, on the bulk connection. So do copies of tables, feeds and archives. With survival these get only witnessed entries.
5. **Order.** With survival, a message names the source position that it follows, and comes after that segment on the same connection. Without survival, segments use the mirrors' connection, so a large entry cannot delay a vote.
6. **Segments leave on the leader's clock,** with its other messages to that site, and receiving one causes no send by itself. Otherwise idle sites would amplify each other.
7. An entry has at most 256 KiB with survival; larger records are split over several. A witness entry may exceed that by its headers.
8. **Each message back** has the position that its sender has committed as a witness, and the highest epoch that it has promised. The source resends from that position, which can go back after the witness's takeover. It sets `resets_tail` for a new witness, or if it no longer has those entries.

How a mirror *stores* what it reads is not decided here. Both candidates, an overlay in memory over the source's files and a row store on each node, read this stream.

## Rejected

| Option | Why not |
|---|---|
| A new flat layout for log entries | The rows are already flat. Walking a few Protobuf tags in place costs little, and a new layout would change the log, archives and feeds, each with a decoder to keep for ever |
| Filtered streams for mirrors beside whole ones for witnesses | 28 WAN copies of a write, against 7 |
| Followers subscribe to the source, as today | Three copies on each link, and with survival a follower's mirror could pass its site's log |
| Always send whole entries | A cluster without survival would ship every unmirrored table to every site, for nothing |
