# Simulating the production code

## The checker

Dependency cycles need to know which writes each read saw. Appending to a list shows that, but takes
an exclusive lock, so it says nothing about reservations. A counter's value does not identify its
writers. So each counter update also adds a unique power of two to a mask column. The statement is
still a reservation, and an exact read names its writers. Inserted and deleted rows do the same for
range locks. All four kinds of item then share one rule: a read follows the writers that it saw, and
precedes the committed writers that it did not see. Aborted transactions take part as readers.

"Sold out" is checked by a bound rather than by a serial order: the stock after every committed sale
sent before the answer, with only the returns acknowledged before the request, must be too small.

Each seed runs in a forked process, so that a failed `CHECK` names its seed and the run continues.

## What it found

No seed has lost a write or given a wrong answer. These broke the promises of availability and of an
answer within 30 s:

| Symptom | Rate | Cause | Fix |
|---|---|---|---|
| A site of two nodes never recovered from one empty disk | 1 seed in 45 | The recovery with all members present required a majority of initialized disks | It requires that the empty disks are not a majority |
| A node without a cached catalog could run nothing, and no user could log in, while a schema change ran or was in doubt | 1 in 700 | Loading the catalog locked all of it | After a conflict it locks only the users, and reads the rest without locks. Table versions are checked anyway |
| Every transaction of a gateway aborted for up to 10 s after the leader's clock jumped | 1 in 500 | The leader had expired the gateway's block of ids | The last 1,024 blocks never expire. The first fix, sending a new block with the refusal, still cost one abort and failed the check |
| Answers after 30 to 53 s | 1 in 5,000 | The deadline began at the first round instead of `BEGIN`, and began again when a stale catalog made the session plan again | The repeated attempt inherits the deadline |

## Making the planted defects visible

The first version passed 4,000 seeds, and that meant less than it seemed: in about 650 seeds each it
missed 3 of 11 planted defects, and needed over 500 seeds for two more.

| Defect | Why it was missed | Change | Afterwards |
|---|---|---|---|
| No fsync | A random crash rarely falls within a millisecond of an acknowledgement | Half of the faults wait for a protocol message; slow disks on whole sites | From 1 seed in 320 to 1 in 110 |
| Figure 8 | A new leader's first entry was already in transit when it was cut off, and the previous leader stayed cut off too long | A cut drops messages in transit, and ends when the next leader is elected | From none in 1,500 to 1 in 120 |
| No lease check | A coordinator usually hears of a failover or gives up on the site, and aborts anyway. Under a fault nearly every client was blocked, so nobody wrote | A fault that hides a failover from one site for 2.5 s, and a slow reader and a writer with a row of their own | From none in 4,000 to 1 in 200 |
| Unconfirmed read | The deposed leader's clients were blocked in writes | Up to 30 clients a site at the same rate | Still about 1 in 1,000 |

More clients and more cross-site transactions alone did not expose the missing lease check. Only the
aimed fault together with the dedicated clients did.

## The long run, and what it did not find

Seeds 1 to 100,000 passed on commit acb040e: 418 simulated hours, 10.6 million commits, 690,000
crashes, 73,000 old or empty disks and 21,000 snapshots. That took 136 minutes of CPU.

The same seeds passed again on a47730e, the last change to the server in 0.1.0, and on 1edea64, the last
in 0.2.0. There, seeds 1 to 20,000 also passed with `--limit-clients`.

Other checks found defects that the first run had passed over:

- `pg_xact_status()` said "in progress" after an acknowledged commit. The checker accepted that
  answer at any time. It now refuses it once the client has its acknowledgement.
- A replaced process that keeps running, and savepoints. Neither is simulated.
- A truncated RocksDB `MANIFEST`, and a read error that a scan lost. The real stores are not simulated.
