# What the fixes of 0.4.0 cost on the call path

A model ran 0.3.0 (d35a0c5) and 6be9e9a alternately, three times each, on an otherwise idle 32-core EPYC with SQLite:

```sh
plas bench --rate 2000 --schedulers 1 --gateways 1 --engine-hosts 1 --workers 1 --programs 4000 \
    --warmup-s 6 --duration-s 12 --api both --no-finish
```

| API | Release | CPU per call, µs | Median latency, ms |
|---|---|---|---|
| Native | 0.3.0 | 814, 794, 834 | 12.6, 11.4, 12.5 |
| Native | 6be9e9a | 797, 886, 914 | 11.5, 13.1, 13.6 |
| Chat | 0.3.0 | 937, 977, 1,051 | 13.6, 13.7, 15.6 |
| Chat | 6be9e9a | 968, 1,046, 1,023 | 13.4, 15.1, 14.7 |

The median CPU time rose by 9% and 5%, and the ranges overlap. PostgreSQL's new checks and the connection per
request to a real server were not measured.

A second series, with the same command, compared 71cd3cd:

| API | Release | CPU per call, µs | Median latency, ms |
|---|---|---|---|
| Native | 0.3.0 | 920, 861, 873 | 14.0, 12.4, 13.1 |
| Native | 71cd3cd | 1,014, 965, 948 | 15.3, 14.6, 14.2 |
| Chat | 0.3.0 | 1,061, 1,005, 971 | 17.1, 13.9, 13.7 |
| Chat | 71cd3cd | 1,176, 964, 943 | 20.6, 13.7, 13.0 |

A native call takes 11% more CPU time and 1.5 ms longer. The ranges of chat calls overlap.

A third series compared 55c4fb9:

| API | Release | CPU per call, µs | Median latency, ms |
|---|---|---|---|
| Native | 0.3.0 | 855, 776, 894 | 12.4, 11.3, 13.4 |
| Native | 55c4fb9 | 954, 842, 872 | 14.3, 12.3, 12.8 |
| Chat | 0.3.0 | 1,034, 1,011, 1,089 | 15.0, 14.5, 16.3 |
| Chat | 55c4fb9 | 1,132, 1,006, 1,054 | 18.2, 14.5, 15.5 |

Both medians of the CPU time rose by 2%, and the ranges overlap. The cluster's peak memory rose by 13%.

The last series compared da38186. The runs on PostgreSQL had `--store postgres --api native` and no `--no-finish`.

| API and store | Release | CPU per call, µs | Median latency, ms |
|---|---|---|---|
| Native, SQLite | 0.3.0 | 965, 1,006, 902 | 14.5, 15.6, 13.5 |
| Native, SQLite | da38186 | 1,044, 1,025, 1,053 | 16.7, 16.0, 16.6 |
| Chat, SQLite | 0.3.0 | 1,168, 1,071, 1,041 | 21.7, 16.7, 15.9 |
| Chat, SQLite | da38186 | 1,120, 1,131, 1,123 | 17.6, 19.3, 18.0 |
| Native, PostgreSQL | 0.3.0 | 1,700, 1,593, 1,537 | 28.2, 32.5, 39.6 |
| Native, PostgreSQL | da38186 | 1,694, 1,774, 1,670 | 51.3, 45.0, 24.4 |

The medians of the CPU time rose by 8%, 5% and 6%. On PostgreSQL, the latency varies too much for three runs to settle it.
