# Regular expressions

RE2 gave other matches than PostgreSQL, in which the first quantifier decides whether a whole pattern takes the longest or the
shortest match, and captures are assigned afterwards. It also could not be interrupted: four matches deposed a leader.

| Option | Problem |
|---|---|
| Tcl's engine, from which PostgreSQL's descends | Cannot be interrupted; Debian's build has 16-bit characters |
| TRE, PCRE2, Oniguruma | Other rules for alternatives and non-greedy quantifiers |
| An engine of our own | 1,350 lines to maintain |

The libraries were judged from knowledge of them, not tried. The engine (`sql/expression/regex*.cc`) builds a deterministic
automaton lazily, finds the match with it, and then divides the match among the groups. It charges work as it goes.

`tests/cluster/sql/test_regex.py` compared 40,000 generated patterns with PostgreSQL 15, and found no difference. `regexp_replace`
over a million rows took 980 ms of CPU, against PostgreSQL's 1,310.

The work charged depends on the states that are already cached, so two runs of one operation can differ in whether they exceed a
work budget. Their matches cannot differ.
