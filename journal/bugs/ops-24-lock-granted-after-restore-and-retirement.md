# OPS-24: two sessions held one advisory lock after a restored site retired

An independent tester (a model) restored a site and retired it at once. Its successor granted the locks whose holders the site had lost, and the first holder still committed.

A restored site refuses locks for 60 s, but only its leader knew that, and the retirement passed on only the row of a forced removal. The step that moves the locks now tries a lock that no session can name.
If the site refuses it, for either reason, the successor gets that row. Waiting out the 60 s before closing the site was the other option, and would have delayed the operator's command.

Cost: one round trip for each retirement. After a recent restore, the successor grants no advisory lock for 60 s, and the topology's job lasts that long.
The test is `test_successor_of_a_restored_site_grants_no_lost_lock`.
