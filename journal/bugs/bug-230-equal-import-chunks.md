# BUG-230: a resumed import skipped a chunk that equalled an imported one

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** With `--chunk-rows 1`, a file of 7, 1 was imported, and then changed to 1, 1, 7. The second import exited 0, and the table had one 1.

**Cause.** The imported chunk of line 3 was matched at line 2. The new chunk of line 3 then had its key in the log, which counts as an earlier commit of the same chunk.

**Fix.** A chunk that is still at its recorded line matches only there, so no new chunk can have a recorded key. Giving the new chunk another key was rejected:
two concurrent imports of one file would then choose different keys, and duplicate rows.

**Cost.** A resumed import reads the file once more.

**Test.** `test_resumed_import_adds_a_chunk_that_equals_an_imported_one` in `tests/cluster/imports/test_import_resume.py`.
