# Privileges and activity views

The problem: every user could change every table, and a blocking session could be neither found nor ended.
Both had to work across sites, and cost a booking next to nothing.

## Where privileges are stored

| Option | Result |
|---|---|
| In the descriptors, with a new table version | Sites would refuse an old plan at once. But a GRANT would take the table's exclusive lock at every site and abort open bookings, and revoking a membership would have to change every table. Not built |
| Rows of their own | Chosen. No table is touched. Sites know nothing of them, so gateways need another way to learn of a REVOKE |

Roles are stored by name. The first administrator is in the configuration and can be renamed there, so its stored name is empty.

## How a REVOKE reaches the gateways

| Option | Result |
|---|---|
| A version check in each operation, as for views | Exact, but one more lock for each statement, and a REVOKE would wait for every transaction. Not built |
| A lease on the cached catalog, which REVOKE outwaits | Exact, but a slow renewal would stall bookings under overload. Not built |
| Notify every gateway thread after the commit, and poll every 0.5 s | Chosen. Immediate if the nodes answer, bounded if not, and free for statements. The poll existed already for DROP USER |

## When they are checked

A plan records what it needs, and is shared by all roles. An execution compares its role and catalog version with the plan's last
check. Checking while binding would have been less code, but needs a plan for each role, and fails at Parse where PostgreSQL fails at Execute.

The first version checked a whole PL/pgSQL body before the call, so a branch that a role never takes refused it. Now such a role gets its own
plan, in which those statements are replaced by their error.

DDL is checked on the catalog rows that it changes, not for each kind of statement, so a new command cannot forget its check.

Wrong guess: that every read of a column goes through `use_column`. A concurrent change built `to_jsonb(t)` from the table's
descriptor, which skipped the column privileges. `statements/privilege.sql` compares that case with PostgreSQL.

## Finding sessions

| Option | Result |
|---|---|
| Send user and statement with each round, and keep them with the locks | Bytes on the WAN for every booking, and no idle sessions. Not built |
| Ask through the leaders, like the other views | Needs a fan-out at each leader, and fails during an election |
| Ask each node directly, only when somebody reads a view | Chosen. The process id names the node. A dead node costs the first query 2 s, and later ones 0.3 s |

## Cost

`gateway_benchmark` under callgrind, 90,000 bookings of 10 statements, before and after the commit that added all of this:

| Protocol | Instructions for a booking, before | After | Added |
|---|---|---|---|
| Prepared | 125,500 | 130,200 | 3.7% |
| Unnamed | 135,300 | 139,900 | 3.5% |
| Simple | 174,700 | 178,100 | 1.9% |

That is about 1 µs of the gateway's 31, and of the 500 µs or more that a booking takes in all. Copying the statement's text is the largest
part, at about 110 instructions a statement, and the privilege check is about 50. CPU times on the loaded machine varied by 30%, and showed nothing.
