# A snapshot from before a recovery's end read the recovered site

**Symptom.** In seed 1157 of the first `simulate --forced-recovery`, one statement found no row by a global key, and one row by a scan.

**Cause.** The statement fixed its timestamp while site 2 was fenced. Its read waited there, and ran when the job ended. At that timestamp site 2 had a row whose `DELETE` was lost,
and site 1 did not yet have the rebuilt entry. The fence kept requests out in real time, but the job's writes have timestamps too, and a snapshot can precede them.
Any long read that began before the end had the same view.

**Fix.** Every node of a recovering site discards its versions before each entry, so the oldest readable timestamp is that of the job's last transaction. A single statement
restarts above it, and a longer transaction gets 40001.

**How it was found.** By accident: the search for a planted defect stopped at a seed that also failed without it. The first 400 seeds had passed. The simulation's client now also splits
the two reads over a transaction of up to 4 s. Even so a search of several minutes did not find the bug again when it was planted, so a scripted case in `tests/unit/simulation/recovery_test.cc` holds it.
