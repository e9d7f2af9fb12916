# `local restore-site` of a draining site never returned

Repeating the test of OPS-1 with slow disks showed it. The command waited for the site to serve clients, which a draining site never does. Meanwhile its retirement retried a move for ever, because the restored rows
had made a global key invalid.

The command now waits only for such a site's recovery, and the retirement reports that it waits for a `REINDEX`. It costs nothing. The test is `test_restore_amid_a_move_leaves_a_retirement_that_can_end`.
