# `move-site` did not end at round trips above about 450 ms (SUR-11)

An independent tester (a model) found it. A learner is promoted once it lags by less than the election timeout, which grows only with the round trip to remote voters.

The limit now has two round trips to the farthest learner. It has no cost. The test is `test_site_with_writers_moves_over_a_round_trip_of_800_ms`.
