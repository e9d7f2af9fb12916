# BUG-321: import refused a file after a row was added above equal chunks

**Found by** an independent tester (a model). The fix of BUG-230 caused it.

**How it showed.** 1, 1, 1, 1 was imported with `--chunk-rows 2`, and a row was added above. The next import said that imported rows had changed.

**Cause.** The second chunk still matched at its recorded line, and was held there. That left no two adjacent rows for the first.

**Fix.** If that plan misses a chunk, the planner tries one that ignores lines, and then one that takes the chunks in their recorded order. The last finds
all chunks if rows were only added or removed between them. A new chunk that would have a recorded key exchanges positions with the equal imported chunk, so BUG-230 stays fixed.
The first plan is unchanged, because concurrent imports rely on it to choose the same keys.

**Cost.** A file that the first plan rejects is read up to twice more.

**Test.** `test_resumed_import_adds_rows_before_similar_chunks` in `test_import_resume.py`. 150 random files with rows inserted between chunks, each imported three times, gave no refusal or wrong row.
