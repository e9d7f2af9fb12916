# The whole target on separate machines

**The question that needs separate machines.** Does `standby` hold 12,000 statement-by-statement bookings/s and 120,000 searches/s on 8 sites of 40 million mirrored rows, while a leader loses power,
nodes restart, a column's type changes, a backup runs and a region is destroyed? One 32-core machine has neither the processors nor the disk for 32 such nodes, and cannot cut a node's power.
