# A leader on old disks aborted an acknowledged transaction (REG-1)

An independent tester (a model) found it as simulation seed 7020101, and then on real processes. The disks had a transaction's intent, but not its commit record.
The unverified leader withdrew the intent, as a leader of the same epoch may, and the resumption kept that record.

An unverified leader now starts no resolver and no delivery, and `LeaderLog` asserts that it logs no step of a transaction. It has no cost.
The test is `test_commit_survives_a_rollback_to_between_its_intent_and_its_record`.
