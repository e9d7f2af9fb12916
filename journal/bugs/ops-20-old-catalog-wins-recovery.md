# OPS-20: a restored site imposed a catalog that was 2^20 changes old

An independent tester (a model) ran 2^20 schema statements after a backup, added a column, and restored one of two sites. The column was then gone at both.

Release 0.2.0 drew random versions, so `is_later_version` takes a distance of 2^20 or more as unordered. The recovery then chose the most common version, and at a tie that of the lowest site.
`choose_newest_version` still lets a short distance decide first, because a recovering site may have a change that an intact one has only prepared. Then it prefers the sites with the most complete logs.
Between those, the full counts decide if any site has a row of the catalog's history, which only releases with ordered versions store. A wider distance alone would have misordered half of the versions of 0.2.0.

The other callers compare versions that are a few changes apart, or only skip a check beyond that distance.

Cost: none. The tests are `NewestVersionTest`. The tester's case on real processes takes a minute, so it is not in the suite. It passes.
