# A transaction saw a migration's new table, but not its update

The simulation found it. A transaction read a row, and its leader then aborted it without reaching its node. A migration changed that row and created a table.
`to_regclass()` needs no round, so it confirmed the catalog, found that nothing in the read set had changed, and showed the table. `COMMIT` failed, but a read must not see part of a transaction even then.

The read set covers only the catalog. The earlier rows hold at the later catalog because of their locks, and only a round shows that those still exist.
So a statement that looks at a catalog which has changed during its transaction now sends an empty round, as it did for speculated results.
That round checks the leases of its locks against the confirmed catalog's timestamp. The first attempt at this fix sent a round that the router dropped as empty, and the seed passed all the same: only the cluster test showed it.
