# The postgres_fdw peer

## Problem

The main job needs a side-by-side peer behind the same WAN proxy. The figures are in
docs/performance_paths.md.

## Retrying a lock timeout

pgbench retries 40001 and 40P01, but PostgreSQL reports `lock_timeout` as 55P03.

| Option | Verdict |
|---|---|
| A PL/pgSQL wrapper that catches 55P03 | Unfair. Its subtransaction makes postgres_fdw send SAVEPOINT and RELEASE to each remote site. |
| A server module that rewrites the code | Needs the server's development package, and with it LLVM. |
| A library preloaded into pgbench that rewrites the code | Chosen: 10 lines, and the server is unchanged. |

## Choosing lock_timeout

Commits/s at 300 clients a site. One run each, except for the ranges.

| `lock_timeout`, ms | 5 | 20 | 100 | 400 | 1,000 |
|---|---|---|---|---|---|
| `contended`, 20 s warm-up | | 385 | 313 | 281 | |
| `contended`, 40 s warm-up | 527 | 503 to 564 | | | |
| `booking`, 20 s warm-up | | 660 | 712 | 874 | |
| `booking`, 40 s warm-up | | | | 775 to 832 | 722 |

postgres_fdw runs remote transactions at REPEATABLE READ, so a wait for a remote row fails anyway if
the holder commits. That probably explains why `contended` prefers a short timeout.

## What went wrong

- A 20 s warm-up was too short. Each client opens a backend at seven other sites on first use, 19,200
  processes in all, and the rate was still rising after 40 s in `contended`. Its last 10 s were up to 5%
  above the mean that is reported. `booking` peaks after 30 to 40 s at up to 950/s and then declines.
- The runs took up to about 40 GiB of memory.
- 40 million rows a site did not fit the disk. `booking` ran on 2 million with `--skew 3.3`, which gives the
  hottest slot the same share of requests as at full size.
