# Simulating constraints, triggers and schema changes together

## Problem

Most past bugs were where foreign keys, global keys, row moves, triggers, replicated tables and schema changes meet. The
simulation had them only in `--forced-recovery`, whose checks allow orphans and duplicates. The clients of 344e2b7 had one
foreign key per run, no trigger and no schema change.

## Options

- **A model that replays commits in timestamp order,** as `--column-clients` does. It would check each statement's effect, but it must
  reimplement the order of referential actions, and a model that shares a misreading with the code finds nothing. Not built.
- **Invariants of each committed state.** Chosen. They need no order, and no outcome of a transaction in doubt.
  They miss a wrong effect that keeps all constraints, such as a cascade that deletes too much. Only `wagons` and `seats` have known row counts.

With schema changes, the invariants depend on the schema of the audited state. A flag in the client cannot give that: a change can
be in doubt, and a snapshot can precede it. So the database holds the answer, and the audit thereby also checks that catalog and rows are one state:

- The audit reads `pg_constraint` in its own transaction, and checks the constraints that it lists as valid.
- A change of a trigger or of its function updates a row of the replicated `settings` in the same transaction. Each move of a wagon adds what
  `settings` says to an expected count. A statement that ran with a stale trigger and current settings makes the counts differ for good.
- Triggers on `owners` and `tariffs` write +1 and -1 events without a unique key, so a trigger that runs twice, or once for each copy, is not hidden by an error.

The ticket clients of 344e2b7 were not ported. They check the addition of sites, which this release lacks; `--sequence-clients` has their sequences.

## Cost

At first the main workload took most of the CPU. One client a site for it, and at least 12 s of load, gave (loaded machine, different seeds):

| | Constrained writes per CPU second, before | After |
|---|---|---|
| No mirrors | 34 | 49 |
| Mirrors | 9 | 16 |

The profile is flat. These statements take up to ten rounds and conflict often, so simulated time, and not the SQL, is the cost.

## Planted defects

Each of the six `integrity_*` defects was caught within the first 60 seeds. `integrity_last_copy_not_written` is first reported as an orphan,
because the audit checks foreign keys before it compares copies.

## Results

About 1,700 runs of three versions of the workload, before and after the transaction's catalog, with and without mirrors, upgrades and changes of nodes, found no bug in constraints or triggers.
A later run with mirrors and changes of nodes, seed 6021, found that [a removed node served](bugs/removed_node_inherited_an_acceptance.md).
The only other failures were a mistake in the workload: a trigger that deletes orders was created before the initial rows, whose insertion then
correctly got 23503. A seed commits only about three schema changes, so their races with writes are the least covered part.
