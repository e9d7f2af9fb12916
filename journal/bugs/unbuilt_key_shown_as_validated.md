# A key that was still being built showed as validated

`pg_constraint.convalidated` was true for a unique constraint from the first step of its online build, while the table could still have duplicates.
The simulation's audit found two equal keys under a validated constraint, just before the build failed with 23505. The column now follows the index's state, as `indisvalid` did.
