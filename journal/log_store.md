# The log store: one frame for each sync

## Telling a torn tail from corruption

With a checksum for each record, a group commit that a power loss interrupts can leave a damaged
record followed by intact ones, since sectors persist in any order. That looks exactly like
corruption in the middle. Here a sync writes one frame, and the next frame is written only after it.
So any intact frame after damage proves that the damage is in synced data.

- Frames are aligned to 512 bytes, so that a write never rewrites an acknowledged frame's sector with
  different bytes. 4 KiB would pad a 200-byte entry twentyfold, and the log's retention is counted in
  payload bytes.
- A recycled segment is full of intact old frames, and a row can hold any bytes. A random salt in the
  file name seeds the checksums, so neither can pass for a frame. No segment header is needed.
- Every frame repeats the hard state. That costs a few bytes and removes a second file and its sync.

## The cost of a sync

A 2,560-byte overwrite of a prewritten file, on ext4 on a virtual disk, with the machine busy. CPU µs
for each write and sync, in three alternating runs:

| Method | CPU |
|---|---|
| `pwrite`, `fdatasync` (chosen) | 52, 78, 102 |
| The same, on a file prewritten in 1 MiB writes | 64, 77, 92 |
| `O_DSYNC` | 74, 90, 109 |
| `O_DIRECT`, `fdatasync` | 50, 65, 110 |
| `O_DIRECT` and `O_DSYNC` | 55, 61, 128 |
| The same, in 4 KiB writes | 48, 51, 65 |

`O_DIRECT` was expected to halve the cost. It gains at most a third, close to the noise, and only
with 4 KiB padding; not every file system supports it. Through the store, with both thread wake-ups,
a sync costs 150 to 230 µs. At one sync a millisecond on 24 nodes that is most of the CPU budget of a
booking, so the number of syncs matters far more than the method. Raft's batch interval sets it.
