# The baseline

The tag `baseline` is commit 7adb750b8a37a7fcf868c1110bfeefbbad5d3acc. It is the earliest commit on which
`quorate bench main-job --rows 3000000` was seen to finish through all its faults and its verification. `c5ccc67` had done
so at 200,000 rows, but attempts at 3 million rows on commits in between were cut off during their slow verification.

Three runs on an otherwise idle machine with 32 vCPUs, alternating with `58d2fad`. No run of either commit had a
correctness violation, and none was valid.

| Commit | Run | Rows/s without faults | Write p99 before, during (ms) | Rows/s with faults | Write p99 before, during (ms) | Read p99 during (ms) | Failover gap (ms) |
|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 124,057 | 6.5, 765 | 108,594 | 5.5, 4,110 | 10.3 | 100 |
| | 2 | 148,453 | 5.7, 324 | 107,937 | 5.3, 3,225 | 7.9 | 167 |
| | 3 | 145,633 | 5.6, 330 | 122,682 | 5.3, 750 | 11.7 | 95 |
| `58d2fad` | 1 | 175,170 | 4.5, 15.6 | 133,911 | 5.1, 22.1 | 38.1 | 81 |
| | 2 | 172,456 | 4.7, 13.5 | 147,752 | 5.9, 23.3 | 12.0 | 66 |
| | 3 | 176,464 | 5.1, 14.4 | 205,041 | 7.9, 22.6 | 29.4 | 91 |

Each commit ran its own load generator. The baseline's has 250 write connections and the later one 600, which accounts for
an unknown part of the difference in write p99. Read p99 with faults became worse; the cause was not investigated.
