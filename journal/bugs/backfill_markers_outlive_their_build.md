# Markers of a backfill outlived their build

**Symptom.** The first run of `simulate --job-clients` reported `garbage` in 5 of 100 seeds: a row in the markers' key space after every job had ended.

**Cause.** A build erases its markers as the range from its prefix to that prefix plus `0xff`. That helper assumes that no suffix starts with
`0xff`, which holds for encoded keys. A marker's suffix is 8 random bytes, so 1 in 256 stayed. The first guess, a late chunk that committed after the
rollback, was wrong: the printed keys all had `0xff` at the same offset.

**Fix.** The range ends after the largest suffix. Markers that 0.3.1 has left stay. Each is 32 bytes, one for about 1.3 million indexed rows, and nothing reads them.
