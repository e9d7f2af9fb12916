# COR-4: with `standby`, a `SELECT` saw half of a transaction

**Found by** an independent tester (a model), without any fault.

**How it showed.** A transfer between two sites also assigned a column that a third site kept assigning. A sum that began just after the transfer's home part had the credit without the debit, in a third of such reads.

**Cause.** Under `standby` a home part is prepared, and votes before its record is applied. The leader delayed reads only for unapplied prepares with a lease, on the argument that any other votes later, with a later clock.
A concurrent assigner leaves a prepare without a lease. So the transaction took its timestamp, and a read above it found no prepare at home. The closed timestamp of a read position had the same hole.

The tester's lead was right too: a schema change could take its timestamp while the site still reported the old version of the catalog, if the disk was slower than the round trip.

**Fix.** A prepare that votes before it is applied always delays the reads from its vote on (`PrepareRecord.blocks_reads`, the former `has_lease`). The home prepare of a schema change votes only once it is applied, and the coordinator asserts that.

**Cost.** None for a booking: its home prepare has a lease, and delayed reads already. A schema change under `standby` waits for a local write, beside its round trip.

**Tests.** `test_read_before_home_prepare.py`; seeds 2 to 4 of `simulate --standby-races`, and the planted defect `provisional_unapplied_home_prepare`.
