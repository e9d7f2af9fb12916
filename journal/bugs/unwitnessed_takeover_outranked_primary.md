# A takeover that no witness had logged kept its site down after a later restart (SUR-9)

An independent tester (a model) found it in 3 of 3 runs. The takeover had raised the standby's generation, and the primary that then resumed had not. So the only current disk counted as outdated.

A primary now raises its generation if a witness has a promise to another node. Raising it at every resumption would make each absent standby copy all rows after a plain restart.
The test is `test_site_restarts_with_the_disk_of_an_unwitnessed_takeover`.
