# A disk from before `standby` replaced the current data (SUR-2)

An independent tester (a model) found it in 4 of 4 runs. A leader without a stream in its log started a new one, ignored the witnesses' positions in the real stream, and sent a snapshot to the intact standby.
With an older topology row it served in the mode `none`, because the fence dropped its messages before any site could refuse its log.

A stream now starts only from a log that another site has accepted. Until then the leader serves nobody, and sends nothing to a learner in another region. A fenced leader without a stream gets a verdict.
A new cluster starts one round trip later. The test is `test_disk_from_before_standby_replaces_no_current_data`.
