# BUG-303: import dropped a file's last letter

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** With `--encoding WINDOWS-1255` or `WINDOWS-1258`, the last value of a file without a final newline lost its last letter.

**Cause.** `iconv` holds back a letter that a combining mark may follow, and its state was never flushed.

**Fix.** The conversion ends with the flushing call.

**Test.** `test_last_letter_survives_encoding_with_combining_marks` in `tests/cluster/imports/test_import.py`.
