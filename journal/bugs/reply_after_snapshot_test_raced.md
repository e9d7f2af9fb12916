# K-42: `test_reply_after_snapshot.py` failed with slow syncs

**Found by** a run with delayed syncs. A review of the project's records noticed that the journal omitted it, and that the test had been weakened instead (K-52).

**How it showed.** The statement got 40001 and wrote nothing. The weakened test accepted that, and needed one success in five attempts.

**Cause.** The test cut the client's node off 50 ms after it had sent the statement, and assumed that the node had forwarded it by then. A statement that the leader has never seen rightly gets 40001.
The original failure was not reproduced, so this rests on the commit that weakened the test. No defect of the server was found.

**Fix.** A second session holds the row, and the partition begins once the statement waits for it. The test again requires success in its only attempt. It passed 20 of 20 runs with slow syncs.
