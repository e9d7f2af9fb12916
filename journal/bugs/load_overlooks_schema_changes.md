# A staged load overlooked two schema changes

Found by an independent tester (a model), before any release.

| Change during the load | Result | Cause |
|---|---|---|
| `DROP COLUMN` of a source | The dropped values were published | A dropped column keeps its name and type, so the comparison of names passed. An ordinary plan relies on the sites' version checks, which end with each round of a load |
| `TRUNCATE ... RESTART IDENTITY` of the target | Duplicate values of a `serial` column | The comparison ignored key spaces, so that another load's rows could be kept |

The publication now compares each source's whole definition, and the target's original key space, which only `TRUNCATE` changes. `test_staged_loads.py` has both cases.
