# OPS-12: a recovery and `remove-site --force` waited for each other

An independent tester (a model) lost one site for good while another awaited its recovery. The recovery needed every site, and the recovering site refused the removal's first step.

I first meant to admit that step at a recovering site. It would still fail if that site had lost a schema change, or stored the topology's job. So the recovery yields instead.
The command already fences the lost site when its step fails, and the fence is logged and permanent. A recovery now does without a fenced site, and so does the resolution of its in-doubt transactions.
It cannot compare the global keys without that site, so it makes them invalid, and the removal rebuilds them. The command's two functions also answer at a recovering site.

Cost: the 12 s of the failed step. The test is `test_lost_site_is_removed_while_a_recovery_waits_for_it`.
