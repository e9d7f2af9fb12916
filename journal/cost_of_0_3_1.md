# What the fixes of 0.3.1 cost

In 0.3.1 each batch confirmed its catalog with the site's leader, and sites began to check each value that they store. Both releases ran alternately on one 32-core AMD EPYC machine, three times each, with
`tools/benchmark --workload NAME --warmup 4 --seconds 10`. The table has medians, and in brackets ranges. The stored data was correct in every run.

| Workload | Release | Commits/s | p99, ms |
|---|---|---|---|
| `booking` | 0.3.0 | 16,297 (16,224 to 16,383) | 407 (406 to 424) |
| | 0.3.1 | 15,543 (14,071 to 15,852) | 625 (574 to 882) |
| `statements --mirrored` | 0.3.0 | 11,365 (10,296 to 11,752) | 929 (840 to 931) |
| | 0.3.1 | 8,421 (7,823 to 9,195) | 1,765 (1,676 to 1,777) |
| `contended` | 0.3.0 | 2,966 (2,861 to 2,995) | 2,738 (2,573 to 2,787) |
| | 0.3.1 | 2,948 (2,889 to 3,054) | 2,769 (2,674 to 2,817) |
| `corridor` | 0.3.0 | 9,183 (8,529 to 9,270) | 1,068 (988 to 1,075) |
| | 0.3.1 | 8,351 (8,283 to 8,428) | 1,529 (1,507 to 1,650) |
