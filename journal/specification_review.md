# Review against outside specifications

A reviewer (a model) who wrote none of the code read `pgwire`, `sql/session`, `storage`, `raft`, `net` and the
monitor's request handling. Each fault in the table had a test that failed before its fix, except
where the table says otherwise.

| Reference | Part used |
|---|---|
| PostgreSQL | The protocol chapter from Function Call to SSL (an old edition), `README-SSI`, and a running PostgreSQL 15 for every differential test |
| RocksDB | The 7.8.3 headers, `external_sst_file_ingestion_job.cc`, pull requests 11782 and 11786 |
| Raft dissertation | Chapter 3: the safety argument, persisted state, leadership transfer |
| Linux | The abstract of Rebello et al., "Can Applications Recover from fsync Failures?" |
| OpenSSL | Excerpts on the verification modes of `SSL_CTX_set_verify` |

SCRAM and the rest of the message flow were checked from knowledge of the specifications, and
against libpq and PostgreSQL 15.

## Faults

| Fault | Consequence | Fix |
|---|---|---|
| A scan lost a read error in the first block of a file | Missing rows, with no error | No range tombstones; see below |
| A replaced process counted at once after a unanimous election | Acknowledged entries lost | Every voter recovers; see below |
| ROLLBACK TO an initial savepoint released read locks and changed the transaction's id | Lost updates; `pg_xact_status()` of an id that no longer names the transaction | See below |
| Snapshots copied files without reading their checksums | Damage spread to followers and backups | The sender verifies each file |
| A session was bound to its user by name | After DROP USER and CREATE USER, the old session had the new user's rights and could set its password | Users have a random id |
| Binary COPY ignored data after the trailer | Concatenated files loaded in part, with no error | 22P04 |
| A read-only transaction could become writable after a query | Differs from PostgreSQL | 25001 |
| A password that SASLprep empties got the empty password's verifier | Its owner could not log in | It is used unchanged |
| Query kept the unnamed statement and portal | A stale statement could run | It destroys them |
| FunctionCall closed the connection | | 0A000 and ReadyForQuery |
| Recovery only synced the last log frame | After a failed sync its pages are clean, so it could be acknowledged without being on disk | It is written again. Not reproduced: that needs a failing block device |
| Only the last new directory was synced into its parent | A nested data or backup directory could vanish in a power loss | Each is synced. Not reproduced |

### The scan

RocksDB 7.8 ends each file of a level with a sentinel key, for range tombstones. If the next file's
first block cannot be read, the merging iterator drops the level and reports success. The existing
corruption test damaged every file, so the first seek failed and hid this.

| Option | Verdict |
|---|---|
| A RocksDB with the upstream fix | Not in Debian 12 |
| Verify files at start | Misses later damage, and reads every byte |
| `ignore_range_deletions`, which removes the sentinel | Chosen. It requires a database without range tombstones |

A range is now erased by `DeleteFilesInRange`, followed by point deletes for what remains. In one run
with two tables of 8 million rows, dropping one took the directory from 306 to 153 MB within a
second. The store's model test passes with 60 seeds.

### The replaced process

1. Node 2's process is replaced but keeps running. Its successor and node 1 commit entries that node
   3 lacks.
2. The old process regains the address, and node 1 restarts.
3. Node 1 wins unanimously, and lists the old process as admitted. Node 3 receives that list.
4. Node 1 fails before it sends entries. Nodes 2 and 3 elect a leader without them.

Only one disk was lost, so this broke the promise. Now the winner of a unanimous or forced election
tells every voter to recover. A node that knows the new list therefore holds the leader's first
entry before it counts or wins by majority. The cost: if that leader fails before its voters hold the
entry, the site waits for it. Sending each voter's list with its vote would avoid that, but needs a
separate argument for several replaced processes; it was not built. 10,000 seeds of `raft_test` pass.

### Savepoints

PostgreSQL keeps predicate locks across a subtransaction's rollback, because the client may act on
what it read. Sites cannot undo writes and keep locks. If there is nothing to undo, the attempt now
continues. Otherwise refusing ROLLBACK TO would break test frameworks that wrap each test in a
savepoint and never commit, so COMMIT is refused instead, and only if results were returned before
and tables were accessed after. One differential script committed after undoing a DELETE. It now
commits that without further access, and continues after undoing an INSERT.

## Checked without a finding

- **The vote is not stored.** The dissertation stores it to prevent two votes in a term. Here the term
  is durable before a vote is sent or counted, and a restarted node has voted in its stored term.
  With an old disk it may vote again, but that counts only in a unanimous election, which the other
  winner of that term refuses unless its own disk is old too.
- **Raft:** only entries of the current term commit by counting; reads wait for the first entry and
  a majority; responses name an incarnation and a sequence; a transfer times out.
- **Storage:** ingestion syncs its files and their directory; the checkpoint file is replaced after
  it; a background error stops the process; a recycled segment's salt invalidates its old frames;
  segments are removed in order, each with a directory sync.
- **Protocol:** plain text after SSLRequest is refused; unknown users get a stable mock salt; keys are
  compared in constant time; a cancel needs its random key; Sync and Flush are ignored in COPY;
  errors skip to Sync. A suspected dangling query text after COPY was wrong: such a query is parsed
  before it runs.
- **Peers:** both sides need a certificate from the cluster's authority alone, and compare its name
  with the expected node before any message passes.
- **Defaults:** schema, user, tuner and backup actions check the administrator against a reloaded
  catalog; secrets, data and backups are created with mode 0600; only `/health` is open; the page
  builds no markup from strings; log messages are JSON strings.

## Remaining differences

- A cancel request is ignored while COPY waits for data. The protocol allows that.
- An error, or the count of an INSERT, that precedes ROLLBACK TO is not protected by locks.
- Open sessions of a dropped user can still read and write tables.
- There is no channel binding, so clients need `sslmode=verify-full` against an active attacker. That
  includes `--url` of the commands, where libpq's default applies.
- Log frames assume that rewriting a page does not damage its unchanged sectors, as PostgreSQL does.

## Review of LIMIT locks, run validation and concurrent backfill

A second reviewer (a model) read the changes from 19adfda to 5d58b54 in `sql/{execute,plan,ddl}`, the scheduler,
`kv`, `storage`, `tuner`, and the parts of `txn` that run operations. It found no defect.

| Change | Checked by reading |
|---|---|
| LIMIT | The lock includes the last key in both directions. A batch of index entries never exceeds the remaining limit. An error locks the whole range. |
| `WriteTracker` | The count is read before the run, and each batch is recorded before it is visible. Large batches and snapshots mark every slot. Proposed writes and reservations are found by `has_unapplied_writes()`. The version check precedes the validation. |
| Batched lookups | The `Version` keeps every returned row alive. A cached row cannot replace a newer write. |
| Backfill | The chunks are adjacent. A duplicate in two concurrent chunks fails the validation of the second. Table keys start with 0x02, never with the list's tag. A cancel completes no side transaction inside the call. |
| 512 locks a turn | Every path that ends a round which waits for its turn removes it from `yielded_ids_`. |
| Batch sort | Equal 24-byte prefixes fall back to the whole key, and the last write wins. |

The simulation had no LIMIT, so `--limit-clients` adds it. It is a flag so that the existing seeds keep
their runs. Seeds 1 to 2,000 passed, with 151,486 scans checked. All 11 earlier planted defects are still
caught, and so are four new ones:

| Planted defect | Failing seeds of 1 to 60 |
|---|---|
| `limit_last_key_unlocked` | 14 |
| `limit_descending_bound` | 14 |
| `limit_scan_not_validated` | 45 |
| `limit_unapplied_writes` | 42 |

A script, which is not committed, ran on two real one-node sites: first with 19adfda at one and 5d58b54 at
the other, then with 5d58b54 at both. Each site's gateway built an index on 300,000 rows under concurrent
writes. Counts and sums through each index equalled the table's, and 1,569 LIMIT scans that were repeated
within their transaction returned the same rows.

The simulation's tables are smaller than one backfill chunk, so concurrent chunks have no test under
faults. This review did not run ThreadSanitizer.
