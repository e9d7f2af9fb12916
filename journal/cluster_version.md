# The cluster version

0.2.0 skipped an unknown log record as a barrier and ignored unknown message fields, so no new record was safe in a
rolling upgrade.

- **No record of its own.** An entry already had a `format_version`, and 0.2.0 stops at any other than 1. Making that field
  the cluster version gives the gate and the stop in one mechanism. Activation is one barrier in the new format.
- **A new cluster starts at the newest version.** Negotiating there too would be one rule less, but each new cluster would refuse
  new features for its first few hundred milliseconds, and for as long as one node is missing.
- **Every message carries the sender's version**, and the receiver activates it first, as with backup ids. Otherwise a leader
  whose activation was lost in a failover could get a request that it believes it must not log.
- **`OUTCOME_RELEASE` is gated.** It reuses the field of `is_committed`, and 0.2.0 reads 2 as true.
- **Definitions.** One new type in one table would make a 0.2.0 node fail to load the whole catalog. Refusing all schema changes
  during an upgrade was the shorter rule, but a cluster with one dead old node could then never migrate. So each schema change
  checks the catalog against version 1's types and functions.

## Distinct integer types

`TaggedInteger` converts to and from plain integers, and only refuses another tag. That took about 30 edits, where explicit
conversions would have taken hundreds at the protobuf boundary. The implicit conversion has one trap, which the backup tests
caught: `Value(SiteId)` chose the `double` constructor over the template for integers. `Value` now has its own overload.
