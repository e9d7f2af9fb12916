# A topology command returned while nodes still refused clients

**Found by** `test_key_collision_at_the_target_reverses_the_removal`, in 4 of 240 runs on a busy machine. After `remove-site` had reported the reversal, a connection to that site got 57P03.

**Cause.** The command returned once one node of another site had the last epoch. The changed site learns the commit half a round trip later, and its nodes read the row every 100 ms.
`topology add-site`, `cancel` and `wait` had the same gap. `local add-site` did not, because it waits for its new nodes.

**Fix.** Every command that waits for a change then polls `/health` until the running nodes report the last epoch. A node applies a status to its SQL server before it reports it,
and a leaving node follows a cancellation with that epoch.

Reading the row at each applied entry would only shorten the gap. Holding clients at the node would delay their move to another site during a real removal.

**Test.** `test_site_accepts_clients_when_its_reversed_removal_returns`, with a round trip of 600 ms.
