# Intermittent test failures

CI failed on two cluster tests at 56acc27a, which had just passed it on another machine. Rerunning failed tests would have hidden both, and both were bugs of the product:
[a standby took over from a healthy primary](bugs/takeover_from_healthy_primary.md), and [a command returned before the nodes knew its result](bugs/command_returned_before_nodes_knew.md).
The second failed in 4 of 240 runs. A test with that rate passes 20 repeats seven times in ten, so repeats alone do not clear a suite of 2,800 tests.

## What found the others

| Method | Amount | Found |
|---|---|---|
| The whole suite in a loop, with the nodes' full logs, at a load average of 190 to 300 on 32 cores | 4 runs | [Commands missed a prepared schema change](bugs/commands_missed_prepared_change.md), and a test's login raced with its own kill |
| The same at a load average of 430 to 570 | 1 run, with 14 failures | One race: the fault injector paused a site's nodes one at a time. Most others were timeouts of logins and handshakes, and were not all examined |
| One area's tests in a loop | 9 to 41 runs | [A reader started before it was logged](bugs/reader_started_before_it_was_logged.md), [a command failed with its first node](bugs/command_failed_with_its_first_node.md), and an unreserved port |
| Stopping one process for up to 300 ms at random | About 2,000 tests | A test that assumed a forwarding time of 50 ms |
| Delaying 4% of all `fdatasync` calls by 20 to 200 ms, after those fixes | 2 runs of the suite | Nothing. Another such run of some directories failed the tuner's restart test once, probably because slow syncs end trials |
| Reading new tests for state that another site applies later, then delaying exactly that step | | Two races, one of which needed a single sync of 80 ms |

Load beyond about ten runnable threads a core only produced timeouts, and cost the runs that could have found something. A delay at one step was the quickest way to turn a suspicion into a failure.

## A planted defect that the search no longer found

After the fixes of 0.4.1, more than 3,000 seeds did not catch `site_change_stale_read_unchecked`. The defect shows only if a stale read takes a snapshot from before a change of the sites, and the simulated audit allowed 1 s of staleness. It now allows 30 s, and seeds 282, 312, 663 and 914 catch the defect. Which fix closed the earlier window was not traced.

**Open:** `build/simulate --site-retirements --seeds 172:172` fails, with no defect planted. `interlock_abandon_site` refuses with 55006 "site 3 is running, so it is not removed by force", which the simulated operator accepts only after a clock jump. This run has clock drift and pauses. The refusal removes nothing. Whether the product or the check is wrong was not traced, so the check is unchanged.
