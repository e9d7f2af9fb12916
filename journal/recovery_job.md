# One recovery job

## The problem

After a forced recovery, each feature repaired itself while the site served and other sites might be down: 1,874 lines in six modules. The
driver branched on which sites were up, which were forced, whether the site served, whether it was restored, and the cluster version. It chose
the witnesses of a sequence in four ways, and gave up on a key or a table after 10 failures. Seven known issues with wrong results remained, and each
earlier fix had left a neighbour. The simulation never forced a recovery, so every combination had been found by hand.

The common cause: a site served before anybody knew what it had lost. No local rule can fix that, because the only evidence may be at a site that is down.

## Decision

The site refuses everything until one job, which needs every site, has ended. docs/recovery.md has the rules. The cost is availability: a forced site now waits while any other
is down. The gain is that every phase can assume a fixed catalog and fixed replicated tables, because neither can change without the fenced site.

The loss takes effect, for all other sites, when the job ends. That dissolved the issue "a read by a global key misses a row whose DELETE was lost": while
the row's site is fenced, "no row" is the acknowledged state.

## Options that were weighed

These were decided by reasoning, unless a number is given.

| Question | Options | Choice |
|---|---|---|
| How a step notices a second loss | (a) Ask each site for its recovery term in every step: an extra round, and two recoveries from one disk can have the same term. (b) A random epoch row that a site must change before it admits another site's job | (b). The check rides with the step's last operations, and only at the sites that it used, so a scan of the job's own site needs no WAN round |
| Who drives | Every recovering site; the lowest | The lowest. Two drivers would change the epoch in turn for ever |
| Keeping other jobs out of a fenced site | A second gateway; a flag for each transaction; the existing flag, effective only while the sender's own site recovers | The last: one line, because such a leader runs no other job |
| A lost rewrite | Repeat it (the earlier code: a history of rewrites in each descriptor, with time zones and enum labels); leave the rows in `recovered_*` | The second. Repeating could not restore what the lost transactions did before the rewrite anyway |
| A lost index | Mark it `building` and let an ordinary build run after the site serves; build it while the site is fenced | The second. The first makes all healthy sites scan meanwhile, gives 40001 for its foreign keys, and removes a unique index if a duplicate has returned |
| Rows that violate a lost `NOT NULL`, `CHECK` or unique index | Leave them (as before); mark the constraint; move the rows | Move them. `NOT NULL` and a site's unique index have no invalid state, and the same pass already visits the rows |
| The source of replicated tables when every site lost its log | The lowest site; the positions in the lineage | The positions, about 15 lines. With the lowest site nothing is lost either, but an acknowledged row leaves its table whenever site 1 lost more |
| Recording a skip of a sequence | Move all sites' counters; a separate row at every site | The row. Moving all counters spends an eighth of every site's values for each recovery |
| An invalid key | Keep enforcing it by asking all sites for each new value; refuse new values | Refuse. Enforcement needs lookups by expression and partial indexes, and upserts read the entries. This is the obvious next step if operators find 55000 too harsh |
| Orphans | Check before the site serves; afterwards | Afterwards, as a second job. It reads every child table, and changes no row |
| The report | An ordinary table; a system view over rows at every site | The view. A table would appear in dumps and in frameworks' schema comparisons after a recovery that lost nothing |

## Wrong guesses, and what was nearly missed

- The work that follows a catalog's installation was first planned in the job's progress. A second loss restarts the job, and the earlier definitions are gone by then. So the stale site stores them, in the installing transaction.
- That row was first keyed by the table alone, on the argument that no schema change commits during a recovery. Seed 111 of the simulation took a site back to the middle of a finished recovery, after later changes.
  The second installation overwrote the pending definition, and a NULL stayed in a `NOT NULL` column. The key now starts with the catalog's version, and the oldest definition is checked first.
- A second installation would have given a key space to a second `recovered_*` table. Tables are matched by key space for that reason.
- Copying an unfinished index of a replicated table from the source erases what the destination's backfill has done, while its marker stays. Such an index gets a writer's changes instead.
- The old repair compared catalogs at every election. Dropping that would have left clusters of 0.3.0 with a lost schema change, and no recorded loss, unable to change their schema. The comparison stays, at one site.
- "The loss takes effect when the job ends" was true in real time, and false for a snapshot with an earlier timestamp: [bugs/snapshot_spans_recovery.md](bugs/snapshot_spans_recovery.md).
- A planted defect in which a site keeps its epoch after a loss was not caught in 1,156 seeds, and was dropped. The site is still fenced, and its own job repeats every phase, so the
  epoch protects only a narrow window. One that continues with the old phase replaced it. No planted defect shows that the check of the epoch in each step is needed: a simulated loss has a downtime, which fails a step anyway.
- The status first had every error's message. `/health` is public, and a lock timeout names its row.
- GCC 12 miscompiles two forms in coroutines: `co_await` in the condition of a function without local variables (an illegal instruction), and a conditional expression among the arguments of an awaited call.

## Speed

Three sites of one node, 80 to 100 ms apart, on a machine with a load average of about 90. One global key of 600,000 values, and 16 clients at the two intact sites, of which 12 insert random values of it. Site 2 loses 6 s. One run each:

| Values of a site in a step | The site serves after | Inserts of the key meanwhile: p99, maximum | Local inserts meanwhile: p99 |
|---|---|---|---|
| 5,000 | 39 s | 0.64 s, 0.89 s | 26 ms |
| Doubling, while a step takes under 1.5 s | 19 s | 0.95 s, 1.6 s | 27 ms |

The check of 150,000 children took 12 s more in both. No acknowledged value could be inserted again. At 30,000 values a second, a global key of 100 million keeps a site fenced for about an hour.
The steps are sequential, and ship every key to the driver. Running ranges concurrently, or comparing digests at the sites, would be the next gain.

## Size and checks

The job is not smaller than what it replaced, although the review estimated 900 lines: it has about 2,600, against 1,874. The report, the check of foreign keys, the check of lost constraints and `REINDEX` are new. What went is the branching: no phase asks which sites are up.
