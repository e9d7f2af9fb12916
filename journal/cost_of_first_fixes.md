# What the first fixes of 0.4.1 cost the bookings

The fixes add a write to shared memory for each sync of the log, a comparison of time zones, and checks of rollbacks and home prepares. So 5b9e36d1 and f47ccf9e ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores:

```sh
tools/benchmark --workload NAME --rate 10000 --clients 400 --warmup 8 --seconds 10 --rows-per-site 400000
```

| Workload | Commit | Commits/s | p99, ms | Server CPU a booking, µs |
|---|---|---|---|---|
| `booking` | 5b9e36d1 | 10,050, 9,994, 9,948 | 284, 265, 267 | 883, 742, 688 |
| | f47ccf9e | 10,058, 10,036, 10,003 | 284, 263, 283 | 838, 710, 752 |
| `statements --mirrored` | 5b9e36d1 | 10,344, 10,012, 9,996 | 727, 280, 279 | 1,610, 1,483, 1,575 |
| | f47ccf9e | 10,010, 9,963, 10,033 | 345, 275, 281 | 1,591, 1,514, 1,600 |

Every run checked its stored data. Other tenants of the host disturbed the first run of each commit. Each median of the new commit lies inside the earlier one's range, so no cost shows; one below about 5% could not.

The rate is below the peak of 12,000/s. Not measured: survival, and a transaction that writes both mirrored and other tables, which now [takes its locks at once](bugs/unmirrored_writes_locked_late.md).
