# BUG-328: Sequelize's findOrCreate() fails (open)

**Found by** an independent tester (a model).

**How it showed.** The call gets 3F000 or 42704.

**Cause.** It creates `pg_temp.testfunc(OUT response <table>, ...)`. Interlock has no temporary schema and no parameters of a row type.

**Not fixed.** Both are new features, and neither was attempted. `docs/frameworks.md` names the limit.

**Test.** `sequelize_find_or_create` in `test_temporary_routines.py` is expected to fail.
