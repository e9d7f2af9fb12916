# OPS-16: `remove-site --force` ended a feed with "site 3 is not between 1 and 2"

An independent tester (a model) found that the feed passed on the error of its call to the removed site. It cannot continue, because the end of that site's log is lost.
It now says so, with the remedy, and so does the manual. It costs nothing. The test is `test_feed_names_the_remedy_after_a_forced_removal`.
