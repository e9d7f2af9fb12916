# BUG-421: a dump with a name in Unicode escapes did not restore after a rename

**Found by** an independent tester (a model).

**How it showed.** A view had `(f()).U&"w\0065ight"`, and the column was renamed. Its dump did not restore.

**Cause.** `Lexer` divides such a name into three tokens, and `NameRewriter` replaced only the first. Names of tables, functions, aliases and assigned columns had the same defect.

**Fix.** The rewriter's `TokenCursor` reads the name and its `UESCAPE` clause as one token.

**Test.** `test_dumped_definitions.py`: the views with `U&`, and `unicode_names_in_write`.
