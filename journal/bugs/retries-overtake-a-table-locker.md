# Slightly older retries delayed a write of a whole table

**Symptom.** `TableLockTest.FirstAttemptSucceeds` took 2.1 s in two of 36 trials, against a limit of 2 s, after other changes had shifted its timing. Release 0.3.1 has the same rules.

**Cause.** A booking that the statement had made abort came back as a retry that was some milliseconds older. It overtook the waiting statement at one site, met its lock at another, and lost that deadlock after 400 to 600 ms. Such retries can follow each other.

**Fix.** A retry needs a lead of 3 s to win that deadlock, so it now needs the same lead to overtake. The test's `UPDATE` and `DELETE` take 0.4 to 1.2 s, where they took 0.9 to 2.1 s.
