"""The one way in which Python starts servers, for the benchmarks, the fault rig and the reproductions of bugs.

| Module | Gives |
| --- | --- |
| `bank` | The tables of pgbench, and a subscription to them |
| `benchmark` | Servers that reuse no answer, to a program that imports it |
| `cluster` | A cluster on loopback, made by `ledgerline up` |
| `disk` | A disk of limited speed, and a page cache of limited size |
| `distant` | The machines of `machines`, with a delay between them |
| `machines` | A cluster of `ledgerline host` on machines that are network namespaces |
| `postgres` | A PostgreSQL 15 to compare with or to subscribe to |
| `processes` | Signals, waits and peaks of memory |

Its servers have the shipped defaults, unless `LEDGERLINE_DEFAULTS` gives others.
"""
