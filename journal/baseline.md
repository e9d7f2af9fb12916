# Baseline

The tag `baseline` is commit `513e9b16d45a3a0f1a36fec8846946b1de092779`, the first on which the `booking` workload was
run, and passed, on 8 sites of 3 nodes. The lock table already had the reservation mode, but no statement
used it, so every counter update took an exclusive lock. Timeouts were a fixed table.

```
tools/benchmark --clients 300 --seconds 15 --warmup 5
```

| Commits/s | p50 | p99 | Retries per commit | Server CPU per booking | Data |
|---|---|---|---|---|---|
| 1,565 | 173 ms | 8,912 ms | 1.10 | 6,189 us | correct |

One run, 400,000 rows a site, on a 32-core machine that was also compiling. The hottest slot takes 4% of
its site's requests and serves 10 bookings/s, which is what limits this commit. [Performance](../docs/performance.md)
has the current figures.
