# A standby was removed before its replacement had started (SUR-3)

An independent tester (a model) found that `change-nodes --add --remove` ended at once, so that a region's loss left no copy of the site. The change waited for any running standby, which the leaving one satisfied.

It now waits until each added standby has a current disk and a checkpoint, and one remaining standby has all that the witnesses have dropped. The tails also wait for the remaining nodes.
A change that adds a standby which never starts must now be canceled. The tests are `test_standby_stays_until_its_replacement_has_caught_up` and `test_each_added_standby_must_catch_up`.
