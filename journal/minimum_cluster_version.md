# Raising the minimum cluster version to 4

**Problem.** A review counted 63 comparisons with versions 3 and 4 in 37 files, and about 16 calls of helpers that hid more. Each was a second behaviour
that only a cluster with a node of 0.3.0 or earlier could reach, and that the next mechanisms (a catalog for each transaction, statement numbers, one
recovery job) would have had to preserve. One of those behaviours lost updates, and no change of this program could fix it (BUG-01).

| Option | Result |
|---|---|
| Keep rolling upgrades from version 2 | Three old behaviours beside each new one. The tests ran the old paths only in this build's code, unless someone supplied an old binary |
| Minimum 3 | Keeps 41 of the 63 comparisons, and BUG-01 |
| Minimum 4 (chosen) | 0.3.0 and earlier need a full stop. Only one earlier behaviour exists at a time |
| No rolling upgrades | Breaks a promise of the manual |

## Why a cluster that has only just reached version 4 is safe

A node of this release behaves as one of 0.3.1 does at version 4, from its first message on. That is sound for three reasons:

- A leader activates the minimum before it appends any record, so stored data of versions 1 to 3 needs no conversion step.
- Each gateway request and site message carries its sender's version, and the receiver activates it first. A leader of 0.3.1 that is still at version 3 therefore
  reaches 4 before it handles anything from this release.
- A transaction that began at version 3 has state only in its leader's memory, or in a prepare record. The first ends with that process. The second is still decoded.

## What looked removable and was not

- **The decoders of old operations.** The first guess was that nothing sends them at version 4. But a gateway of 0.3.1 assumes version 2 from its start until its first
  reply, and compiles plans for that version. So sites keep accepting them, and an advisory lock operation keeps its two wall clock fields, now zero and unread.
- **`kv::convert_reservations()`.** A disk of version 2 can have an in-doubt prepare with reservations in its locks. Only `simulate --upgrade` used to produce such records,
  and it now starts at version 4. `OldReleaseTest` rewrites a simulated log into that format instead.
- **Three rules whose comments cite version 2:** a write's declared locks are marked exclusive (`Program`), a remembered lock on all columns becomes exclusive
  (`find_strongest_mode()`), and a difference in a filter is not declared as a reservation (`ReservationRule`). They have no gate, so they also apply today. Removing them
  would change which locks are taken, which needs a measurement.

The router's second transaction for `LOCK TABLE` had no gate either, but was unreachable: a read-write transaction sends no read options after `LOCK TABLE`, and a
read-only one has a table lease.

## Known issues that became upgrade steps

BUG-01 (a running node of 0.3.0) cannot occur any more. BUG-83, BUG-91, BUG-323, BUG-393 and one half of BUG-73 need data that an earlier release failed to
record, so no code can repair them. The changelog lists what an operator does about each.
