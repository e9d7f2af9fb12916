# `local up` failed for a cluster that needed over 4 s to resume (REG-9)

An independent tester (a model) found it at round trips of 500 ms and more. The command took every `problem` of a node for an operator's mistake, but a missing region lease ends by itself.

It now waits for that one. It has no cost. The test is `test_up_waits_until_distant_sites_have_resumed`.
