# BUG-305: repeated TRUNCATE exhausted a node's memory

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** A loop of `TRUNCATE` or `DROP TABLE` took a node past 6 GB. After 3,000 slow ones, so did each restart, which replays them at once.

**Cause.** Each erased range seals the write buffer and queues a flush of its own. A nearly empty buffer holds one or two huge pages, but the backlog counted only written bytes, and a leader applied regardless of it.

**Fix.** A buffer is a mapping of its own, with small pages at both ends. A node applies no entry while over 128 layers await their flush. A queued flush is skipped if a later one covers it, so the backlog takes one flush.

**Failed attempt.** With only the limit on layers, 3,000 truncations still reached 3 GB, because the allocator kept the freed buffers' huge pages. With the mapping they reach 140 MiB.

**Cost.** Such a loop can delay the site's other commits by one flush.

**Test.** `tests/cluster/storage/test_erasure_memory.py`.
