# The rivals, measured again

PostgreSQL served 2,930 reads a second for each core, the median of three runs. With Redis it served 7,400 and 7,956, and a third run failed.

They took turns on six cores of an otherwise idle 32-core virtual machine (AMD EPYC), with new data for each run. The generator was `c0c38723`, built without a profile:

```sh
tributary bench --target postgres --generator-cores 14 --duration 15 --check-keys 3000
tributary bench --target postgres-redis --generator-cores 14 --duration 15 --check-keys 3000
```

| in order | seed | reads/s/core | p99, ms | write p99 | visible p99 | peak MiB | best second of the warm-up | stale | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 3534393835 | 2,930 | 4.42 | 6.3 | 7.9 | 1,621 | 32,355 | 0 | 0 |
| with Redis | 4084945939 | 7,956 | 4.59 | 12.5 | 107.7 | 1,677 | 69,299 | 1,778 | 22 |
| PostgreSQL | 2824263214 | 2,371 | 4.38 | 5.3 | 6.7 | 1,619 | 26,111 | 0 | 0 |
| with Redis | 4020173787 | failed | | | | | 76,148 | | |
| PostgreSQL | 1589809059 | 3,155 | 4.16 | 5.2 | 8.0 | 1,622 | 30,890 | 0 | 0 |
| with Redis | 946401786 | 7,400 | 4.22 | 7.8 | 97.0 | 1,675 | 64,353 | 1,374 | 16 |

- The failed run passed 15 s at 41,930 requests a second, or about 6,900 reads for each core. It then ended with `cannot connect: no answer for 5s`. The cause is not known, and it was not run again.
- In PostgreSQL's slowest run, the machine's CPUs waited 9.3 s for their host. In the others they waited under a second.
- PostgreSQL's median is 19% below that of [the earlier sitting](benchmarks-928db49.md). Tributary did not run on this machine, so a ratio to these figures may flatter it.
- The generator was at most 41% busy in the runs that finished.
