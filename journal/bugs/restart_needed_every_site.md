# A restart beside a lost region kept both sites down (K-1, K-18, K-19, SUR-7)

The manual admitted the first case. Independent testers (models) found that a region with some empty disks, or with disks from before a change of its voters, stopped a restarted cluster too.
A restarted site waited for every witness, and the lost one's takeover waited for that site.

A restart now [does without silent witnesses](../restart_without_witnesses.md) after 5 s. That page has the price. A takeover still needs all of them, and a site that reaches none still stops.
The tests are `test_destroyed_region_is_taken_over_beside_a_restart` and the five after it.
