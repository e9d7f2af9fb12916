# A repeated import skipped the rows that a restored site had lost

An independent tester (a model) suspected this from the code, and a test confirmed it. `import_progress` is at one site, and a chunk's rows are at several. After `restore-site`, the same command skipped every chunk and exited with 0.

No run can tell which rows of a chunk are left. An import now records the last recovery with a lost log when it starts, and refuses to resume after a later one. The error says how to start again, or how to resume if nothing was lost.
It reads `interlock_recovery_report`, so a user without `pg_read_all_data` is not protected. Nor can it see that a site has lost all records of a file whose rows survive elsewhere.

Cost: one query, which asks every site. It delayed an import by 2 s just after another site was killed, and by 12 s after one was paused. The tests are in `test_import_after_site_restore.py`.
The expected failure `test_import_does_not_repeat_surviving_rows` shows the second gap.
