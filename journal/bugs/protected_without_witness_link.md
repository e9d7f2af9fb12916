# `is_protected` was true while the two witnesses had no link (REG-6)

An independent tester (a model) found that the site then stayed down. A witness answers a standby only while it has a lease itself, and the lost site had been its only witness.

Protection now needs each witness and a third site to hear each other, by their heartbeats. It has no cost. The test is `test_site_is_unprotected_while_its_only_two_witnesses_have_no_link`.
