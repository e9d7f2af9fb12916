# A change of the sites lost the entries of exclusion constraints

Those entries start with `ff`, so that no scan of the ordinary entries reaches them. The range of a whole key space ended at that byte too, so the copy to an added site, the move from a retired one,
recovery, the sizes and the erasure after `DROP` all missed them. An overlapping row could then commit. An independent tester (a model) found it; no release had it.
Those five now use `get_index_range()`.
