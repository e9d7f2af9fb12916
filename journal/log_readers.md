# Archives and change feeds

## The problem

Users' scenarios found that an archive or cursor continued across a restore, that `restore --to-time` printed a time up to 30 s
after its state, that the feed repeated deltas and decoded old rows with new columns, and that both readers ended after a graceful
restart. Each had one root: a position named no history; the log had no time of day; rows were logged in log order, not in timestamp
order; the catalog had no past; only the leader's memory knew the readers.

## Decisions

**Identity.** A position has the site's id and a checksum of its entry. The id alone misses old or copied disks, which keep it. The
checksum alone cannot be checked at the log's base. That case was a wrong guess: a version 1 archive was accepted by the cluster
restored from its very end, because the fork is exactly that base. The stored fixture found it.

**Time.** Each entry has its leader's Unix time, about 10 bytes. The cut stays at one logical timestamp, below the first commit that is
too late. Not built: a hybrid clock, since one node with a wrong date would push every site's clock forever; a cut of each log at the time
itself, since a dependency through a read is not logged, and clock skew could cut through one.

**Rows.** Deltas in the feed are not idempotent, and partial rows would break every consumer. Each update is therefore logged with the
row that it found, and the reader applies the buffered updates to the first such row in timestamp order. The row *after* each update is
not enough, because an assignment cannot be undone. A snapshot read for each row would work only within 10 s of the commit.

**In doubt.** One undecided prepare made the reader buffer all later commits of its site. It now reads ahead for the decision, discards
what it passes, and rewinds. The randomized unit test showed that a search must not start before a commit is buffered: a resumed reader
can otherwise meet a decision whose prepare it never read.

**The catalog's past.** Each change stores the descriptors that it replaces, in a ring of 65,536 rows. The catalog in the cursor would add
kilobytes to each line, and old descriptors only in the log would need the whole backlog to be read twice.

**Retention.** The readers' positions are a log record, so all replicas keep their entries. A booking logs about 870 bytes over all sites,
so 8 GiB is about 1.8 hours of one site at the peak.

**Pages** were 2 MiB, and less when the log was read from disk. They now wait for the disk, adapt up to 8 MiB, and travel compressed.
Compressing the archive's files too made them 4 times smaller (220 bytes a booking), but a check that follows the archive by its size
then sees no growth, so they stay plain.

**Backups** read their snapshot on the thread that flushes rows, so at the peak a page queued behind flushes, and three timeouts of 4.5 s
ended the command. That cause comes from reading the code; the failure was not reproduced. Snapshots now have their own thread, the
next page is read ahead, and the command waits by time.

## Figures

`tools/measure_log_readers --nodes-per-site 1 --rows-per-site 1000000 --rate 12000 --warmup 4 --seconds 14`, one run on 32 cores with a
load average of 85, where the bookings reached 7,846/s. Everything is read through one site, 120 ms from the other seven.

| | Result |
|---|---|
| The archive catches up | 71,100 bookings/s, 12 us of CPU each |
| The feed catches up | 29,750 bookings/s, 32 us each, nearly all on one thread |
| The same with records of cluster version 2, at 4 sites | 14,500 bookings/s. Half was spent in correcting later commits' rows |
| Initial scan | 820,000 rows/s |
| Backup under the load | 152 MiB in 3.3 s |
