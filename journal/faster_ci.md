# Making CI faster

**Problem.** `.ci/run` took 36 minutes on 32 cores. It ran its stages one after another, compiled the sources three times, and had clang-tidy parse them a fourth time. Most of a file's compile time goes to its headers.

| Change | Effect |
|---|---|
| Batches of 10 files of one directory, and mold | The program alone took 56 minutes of CPU time. The program with all tests then took 35. About 25 file-local names clashed, and were renamed. Files that planted defects patch stay alone, or their symbols would be defined twice |
| clang-tidy reads the same batches | `misc-unused-using-decls` sees only a translation unit's main file, so it would have been lost silently. It runs again on the files that have such a declaration |
| The sanitizer builds and the lint run beside the tests, at idle priority | The cluster tests mostly wait |
| [Tests are scheduled singly](test_layout.md), with 24 workers | pytest takes 262 s for 2,448 cases, beside those builds |
| One process for each tuning test | One of four shards took over 5 minutes, and CTest waited for it |

**Not worth it.** `-O1 -g0` compiled a batch in 19 s instead of 27, and clang in 20. Tests would then run other code than users do.

**What remains.** The simulation grew meanwhile: CTest takes 240 s, and there are 141 planted defects instead of 83. Each has an unstripped executable, 21 GB in all, and its seed is searched for again after every change, which takes up to two minutes for the rarest.
