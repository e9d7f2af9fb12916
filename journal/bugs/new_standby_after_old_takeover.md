# A new standby became the primary, because of a takeover long ago (SUR-12)

An independent tester (a model) found it. The stream named the region of the last takeover until a `move-site`, even after the removal of that region's nodes.

The leader now clears that region once the topology has no remaining node there. It has no cost. The test is `test_new_standby_in_the_region_of_an_earlier_takeover_stays_a_standby`.
