# Campaigns that could not succeed used up epochs

Two independent testers (models) saw up to 3 epochs a second, as a lead of SUR-1 and of the second check of regions. After about 65,600, `IdAllocator` would have failed its `CHECK`.
The pre-vote compared only indexes, so a node with a diverged log asked for promises, and then could not use the tails. A leader also asked for promises that no witness could have had witnessed.

A pre-vote's answer now has the terms of the tail, and says whether the witness has a lease. The candidate asks for a promise only if both allow success.
The test is `test_voters_of_a_replaced_primary_use_up_no_epochs`.
