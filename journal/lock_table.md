# The lock table

**Problem.** Three loads must all be cheap: every transaction holds a shared lock on its tables'
version keys (thousands of holders of one key), a hot slot has hundreds of reservations, and scans
need range locks that see point locks.

**Keys.** One ordered map for all locks would cost string comparisons on every booking for the sake
of scans that most tables never see. So each key space has a hash table, and builds an interval tree
over the same entries when its first range arrives. Dropping the tree with the last range would make
frequent short scans rebuild it each time, so it stays for as many insertions as it has entries. A
list of ranges would have been shorter than a treap, but makes each point lock linear in the number of
prefix scans. Neither alternative was timed.

**Holders.** Entries count holders and waiters by mode, so a grant never walks them.

**Escrow.** A holder's condition must survive every outcome of the others, which looks like a walk
over the holders for each new request. Written as `committed + all negative deltas >= its lower bound
+ its own negative delta`, the left side is common to all holders, so only the largest right side
matters. A multiset keeps it. For `CHECK (x >= 0)` every holder's right side is 0.

**Strict FIFO deadlocks by itself.** A scan waits for a booking's first row; the booking's second row
is in the same range and would queue behind the scan. So a transaction passes the waiters of any entry
that overlaps a lock it holds. The upgrade rule is the special case of one key.

**A reservation after an exclusive lock is refused.** The transaction may have rewritten the row in
its private buffer, and then the committed value says nothing.

Other grant orders were tried and rejected: `lock_scheduling.md`.
