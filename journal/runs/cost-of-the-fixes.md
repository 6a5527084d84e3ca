# What the fixes cost in speed

Release 0.4.0 against 0.3.0. No fix was timed by itself, and nothing was profiled.

- **An ON UPDATE CASCADE through two foreign keys that share a column takes twice as long.**
- **A large `INSERT ... SELECT ... ON CONFLICT DO NOTHING` takes 1.42 times as long.**
- **Single-row writes and small transactions a second fell 3 to 11%.** That is within the old build's range, but UPDATEs and upserts fell in all three comparisons here.
- The close's rate is within the old build's range. Its heavy queries' p95 rose 10%, its writer's median commit 7%, and its processes' peaks 3%. No cost shows in loads or exports.
- **A join that wants a few rare keys of a subquery that divides takes 2.7 times as long over a grouping, and 7.5 times over a window.** That is with 300,000 keys. With 30,000 it takes up to 1.35 times as long.

Those joins, TPC-H, and EXISTS with a range were timed only [before the later fixes](#before-the-later-fixes). The last two showed no cost then.

## Release 0.4.0

8069c2e0, which is 0.3.0, against 0e49458a. In all six runs the close had nothing wrong, failed or retried, and no process over its cap. Every row count was right.

| The close | 8069c2e0, runs in order | 0e49458a, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Correct queries an hour | 942086; 890019; 925862 | 889393; 918317; 947127 | 925862; 918317 | 0.99 |
| Short queries' p95, ms | 29; 32; 36 | 37; 31; 32 | 32; 32 | 1.00 |
| Medium queries' p95, ms | 712; 775; 770 | 789; 773; 803 | 770; 789 | 1.02 |
| Heavy queries' p95, ms | 1445; 1546; 1541 | 1698; 1544; 1811 | 1541; 1698 | 1.10 |
| The writer's median of 9 or 10 commits, ms | 194; 198; 195 | 216; 209; 199 | 195; 209 | 1.07 |
| The writer's slowest, ms | 272; 460; 315 | 380; 304; 319 | 315; 319 | 1.01 |
| COPY of 2,991 MB of CSV, s | 9.1; 7.4; 7.2 | 7.1; 6.9; 6.7 | 7.4; 6.9 | 0.93 |
| A host process's peak, MiB | 26; 26; 26 | 27; 28; 28 | 26; 28 | 1.08 |
| A primary's peak, MiB | 128; 138; 136 | 148; 136; 132 | 136; 136 | 1.00 |
| All processes' peaks, MiB | 1581; 1588; 1580 | 1709; 1612; 1628 | 1581; 1628 | 1.03 |

The new medians of the heavy queries' p95 and of the writer's commits are above the old build's range. Three runs cannot tell that from chance: [in five earlier ones](#the-close), the old build's own p95 went from 1422 to 1738 ms, and its commits from 178 to 201 ms.

| Loads, writes and files | 8069c2e0, runs in order | 0e49458a, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Cascade to 6M rows by two foreign keys, ms | 230; 204; 209 | 466; 421; 409 | 209; 421 | 2.01 |
| DO NOTHING of 8M rows, half new, ms | 297; 254; 276 | 400; 381; 391 | 276; 391 | 1.42 |
| Single-row INSERT, commits/s | 123; 103; 138 | 110; 104; 114 | 123; 110 | 0.89 |
| Single-row UPDATE, commits/s | 152; 166; 181 | 166; 144; 152 | 166; 152 | 0.92 |
| Single-row upsert, commits/s | 88; 92; 106 | 89; 87; 94 | 92; 89 | 0.97 |
| INSERT, then UPDATE of that row, commits/s | 65; 75; 84 | 68; 68; 71 | 75; 68 | 0.91 |
| INSERT, then UPDATE of an older row, commits/s | 71; 81; 91 | 68; 72; 75 | 81; 72 | 0.89 |
| UPDATE of 4M rows, ms | 81; 78; 90 | 81; 83; 92 | 81; 83 | 1.02 |
| MERGE of 2M rows, half new, ms | 210; 194; 203 | 205; 189; 191 | 203; 191 | 0.94 |
| COPY of 8M rows from a CSV folder, with a key, ms | 1125; 1192; 1025 | 1114; 1088; 1048 | 1125; 1088 | 0.97 |
| Read of a CSV folder, 8M rows, ms | 741; 804; 694 | 752; 744; 681 | 741; 744 | 1.00 |
| Read of a Parquet folder, ms | 259; 286; 239 | 262; 261; 253 | 259; 261 | 1.01 |
| Export to a CSV folder, ms | 435; 493; 413 | 424; 433; 411 | 435; 424 | 0.97 |
| Export to a Parquet folder, ms | 531; 561; 459 | 526; 511; 485 | 531; 511 | 0.96 |

In this table, only the first two rows are slower beyond the runs' spread. The likely cause for the cascade is [its trail](../bugs/three-foreign-keys-to-a-pair-renumber-a-shared-column-twice.md). Its new keys are none of the old ones, so 0.3.0 gets it right too.

The [method](#method) is as before, on a third such machine, with three runs of each commit. The machine waited 1.1, 12.3 and 7.3 processor seconds for its host in the old build's runs, and 4.9, 7.5 and 2.3 in the new one's.

```sh
bench/benchmarks/close.py --rows 30000000 --seed 196 --draw 9196 --decks 20
PYTHONPATH=bench python w.py 8000000 600
PYTHONPATH=bench python k.py 6000000 300   # 300 of each transaction from one client; the cascade once
```

## Before the later fixes

8069c2e0 against 559ba614, which has only some of the release's fixes. DO NOTHING took 1.37 times as long. Single-row UPDATEs a second fell 6%, and upserts 4%.

### TPC-H

Scale 2, with each query's best of three. No query's median rose by over 6%. The new build's fourth run was the slowest of all, with 74 ms for Q16.
All ten runs gave DuckDB's 22 answers, with no process over its cap.

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Q1, ms | 28; 30; 29; 28; 29 | 31; 27; 27; 31; 30 | 29; 30 | 1.03 |
| Q2, ms | 21; 18; 23; 21; 21 | 17; 19; 20; 22; 18 | 21; 19 | 0.90 |
| Q3, ms | 25; 20; 22; 23; 24 | 22; 22; 25; 24; 21 | 23; 22 | 0.96 |
| Q4, ms | 17; 15; 19; 16; 18 | 15; 16; 16; 18; 16 | 17; 16 | 0.94 |
| Q5, ms | 30; 26; 29; 28; 29 | 26; 27; 27; 30; 27 | 29; 27 | 0.93 |
| Q6, ms | 10; 8; 10; 11; 10 | 9; 9; 10; 12; 10 | 10; 10 | 1.00 |
| Q7, ms | 28; 24; 26; 25; 27 | 23; 24; 25; 29; 25 | 26; 25 | 0.96 |
| Q8, ms | 35; 32; 34; 34; 32 | 30; 29; 31; 37; 32 | 34; 31 | 0.91 |
| Q9, ms | 41; 36; 37; 38; 35 | 36; 37; 41; 44; 38 | 37; 38 | 1.03 |
| Q10, ms | 44; 41; 45; 42; 42 | 43; 42; 44; 49; 40 | 42; 43 | 1.02 |
| Q11, ms | 18; 16; 17; 15; 16 | 15; 15; 16; 17; 14 | 16; 15 | 0.94 |
| Q12, ms | 20; 17; 17; 17; 17 | 18; 16; 17; 19; 18 | 17; 18 | 1.06 |
| Q13, ms | 35; 28; 28; 33; 31 | 31; 31; 31; 34; 30 | 31; 31 | 1.00 |
| Q14, ms | 15; 12; 13; 13; 12 | 12; 12; 14; 15; 13 | 13; 13 | 1.00 |
| Q15, ms | 14; 13; 14; 13; 14 | 12; 13; 13; 16; 14 | 14; 13 | 0.93 |
| Q16, ms | 66; 64; 53; 54; 55 | 51; 53; 52; 74; 50 | 55; 52 | 0.95 |
| Q17, ms | 22; 23; 24; 24; 25 | 23; 21; 23; 26; 24 | 24; 23 | 0.96 |
| Q18, ms | 37; 34; 38; 36; 37 | 34; 36; 35; 36; 35 | 37; 35 | 0.95 |
| Q19, ms | 19; 16; 17; 16; 17 | 16; 15; 14; 16; 17 | 17; 16 | 0.94 |
| Q20, ms | 25; 23; 26; 25; 25 | 23; 22; 23; 27; 23 | 25; 23 | 0.92 |
| Q21, ms | 43; 41; 44; 44; 38 | 41; 44; 44; 42; 40 | 43; 42 | 0.98 |
| Q22, ms | 23; 19; 21; 21; 22 | 19; 21; 21; 21; 23 | 21; 21 | 1.00 |
| **All 22, ms** | 616; 556; 586; 577; 576 | 547; 551; 569; 639; 558 | 577; 558 | 0.97 |
| Load by COPY FROM STDIN, s | 8.1; 6.6; 7.6; 9.8; 7.7 | 7.3; 6.8; 7.1; 7.8; 7.8 | 7.7; 7.3 | 0.95 |

### Loads, writes and files

DO NOTHING's ranges do not overlap. It now writes its key columns twice, which is the likely cause. For the single rows, the audit's appends are a candidate. Every row count was right.

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| COPY of 8M rows from a CSV folder, with a key, ms | 1246; 1052; 1164; 1183; 1239 | 1120; 1014; 1094; 1242; 1173 | 1183; 1120 | 0.95 |
| Single-row INSERT, commits/s | 100; 123; 103; 116; 93 | 102; 113; 111; 87; 103 | 103; 103 | 1.00 |
| Single-row UPDATE, commits/s | 130; 155; 136; 141; 141 | 132; 132; 141; 109; 134 | 141; 132 | 0.94 |
| Single-row upsert, commits/s | 79; 95; 89; 97; 88 | 86; 86; 85; 76; 82 | 89; 85 | 0.96 |
| UPDATE of 4M rows, ms | 99; 83; 84; 80; 82 | 99; 83; 81; 84; 90 | 83; 84 | 1.01 |
| MERGE of 2M rows, half new, ms | 210; 201; 198; 195; 203 | 200; 193; 188; 204; 191 | 201; 193 | 0.96 |
| DO NOTHING of 8M rows, half new, ms | 287; 280; 274; 293; 293 | 384; 409; 388; 417; 394 | 287; 394 | 1.37 |
| Read of a CSV folder, 8M rows, ms | 837; 686; 780; 783; 861 | 748; 673; 732; 783; 764 | 783; 748 | 0.96 |
| Read of a Parquet folder, ms | 276; 248; 260; 266; 292 | 264; 239; 264; 294; 267 | 266; 264 | 0.99 |
| Export to a CSV folder, ms | 469; 400; 454; 478; 450 | 421; 415; 449; 481; 479 | 454; 449 | 0.99 |
| Export to a Parquet folder, ms | 533; 451; 526; 511; 533 | 451; 467; 509; 543; 563 | 526; 509 | 0.97 |

### The close

All sixteen runs had nothing wrong, failed or retried, and no process over its cap. The slowest was the new build's second, 10% under the old median.
The queries ran for only 7 to 9 s a run, and 30 million events are not the published 100 million.

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Correct queries an hour | 940271; 890976; 911060; 856961; 933474 | 951489; 821517; 886300; 910769; 964796 | 911060; 910769 | 1.00 |
| Short queries' p95, ms | 30; 33; 39; 33; 29 | 32; 43; 33; 34; 28 | 33; 33 | 1.00 |
| Heavy queries' p95, ms | 1422; 1527; 1601; 1738; 1580 | 1421; 1765; 1507; 1614; 1407 | 1580; 1507 | 0.95 |
| The writer's median of 9 or 10 commits, ms | 178; 188; 197; 201; 198 | 201; 190; 206; 200; 184 | 197; 200 | 1.02 |
| The writer's slowest, ms | 325; 312; 375; 308; 350 | 293; 443; 334; 326; 310 | 325; 326 | 1.00 |

The load and the memory were recorded only on the second machine:

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Correct queries an hour | 989633; 984902; 1028894 | 970828; 1037123; 995986 | 989633; 995986 | 1.01 |
| Short queries' p95, ms | 30; 33; 32 | 30; 31; 28 | 32; 30 | 0.94 |
| The writer's median of 8 or 9 commits, ms | 195; 173; 157 | 168; 163; 178 | 173; 168 | 0.97 |
| The writer's slowest, ms | 379; 345; 422 | 350; 358; 276 | 379; 350 | 0.92 |
| COPY of 2,991 MB of CSV, s | 6.8; 6.5; 6.8 | 6.6; 6.7; 6.4 | 6.8; 6.6 | 0.97 |
| A host process's peak, MiB | 26; 26; 26 | 27; 28; 28 | 26; 28 | 1.08 |
| A primary's peak, MiB | 125; 125; 125 | 132; 130; 130 | 125; 130 | 1.04 |
| All processes' peaks, MiB | 1538; 1571; 1545 | 1610; 1592; 1591 | 1545; 1592 | 1.03 |

### Run-time filters that now stay above a grouping

These are the queries of [the half groups that divided by zero](../bugs/a-run-time-filter-makes-half-groups-that-divide-by-zero.md), with ten times the test's lines: 21 million.
Tier 0 has nine lines in ten. Tier 1 has a twentieth of the shippers, and about one line in 200.
The old build fails the test's own joins, so they were also timed with "no zeros": a quantity of 1 in place of each 0.

The subquery is now computed for all keys, so a join that wants few lines takes about as long as one that wants most. The left join has not slowed.
Wherever both builds answered, the answers were equal. They were compared with no other system's.

With ten times the shippers too, 300,000, on the second machine, in ms:

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| The grouping with no join | 22.6; 22.6; 21.3 | 22.6; 21.6; 23.7 | 22.6; 22.6 | 1.00 |
| Grouping, `tier = 1` | 8.2; 8.3; 7.8 | 22.8; 21.5; 22.0 | 8.2; 22.0 | 2.68 |
| HAVING, `tier = 1` | 7.8; 9.1; 8.0 | 21.4; 20.8; 21.2 | 8.0; 21.2 | 2.65 |
| Window, `tier = 1` | 8.9; 9.7; 8.9 | 69.5; 63.6; 66.4 | 8.9; 66.4 | 7.46 |
| Left join, `tier = 1` | 9.0; 9.0; 9.3 | 8.8; 8.0; 8.4 | 9.0; 8.4 | 0.93 |
| Grouping, `tier = 0` | fails with 22012 | 22.7; 20.8; 21.3 | none; 21.3 | |
| HAVING, `tier = 0` | fails with 22012 | 22.4; 20.3; 21.9 | none; 21.9 | |
| Window, `tier = 0` | fails with 22012 | 68.0; 60.9; 67.6 | none; 67.6 | |
| Left join, `tier < 10` | fails with 22012 | 25.5; 23.6; 24.3 | none; 24.3 | |
| Grouping, `tier = 0`, no zeros | 19.7; 20.4; 19.8 | 22.7; 21.7; 22.0 | 19.8; 22.0 | 1.11 |
| HAVING, `tier = 0`, no zeros | 19.5; 20.4; 20.4 | 22.3; 20.9; 21.3 | 20.4; 21.3 | 1.04 |
| Window, `tier = 0`, no zeros | 65.3; 66.2; 64.0 | 69.5; 66.4; 68.0 | 65.3; 68.0 | 1.04 |
| Grouping, `tier = 1`, no zeros | 7.6; 8.1; 8.1 | 22.7; 21.5; 21.4 | 8.1; 21.5 | 2.65 |
| HAVING, `tier = 1`, no zeros | 7.2; 8.3; 8.2 | 22.2; 21.4; 21.2 | 8.2; 21.4 | 2.61 |
| Window, `tier = 1`, no zeros | 7.8; 8.5; 8.5 | 64.6; 65.0; 62.0 | 8.5; 64.6 | 7.60 |

With the test's 30,000 shippers, in ms:

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| The grouping with no join | 13.6; 12.5; 13.1; 11.9; 13.4 | 12.8; 14.4; 14.2; 13.0; 13.2 | 13.1; 13.2 | 1.01 |
| Grouping, `tier = 1` | 9.2; 10.1; 8.8; 9.3; 9.9 | 11.3; 11.3; 13.9; 11.7; 12.5 | 9.3; 11.7 | 1.26 |
| HAVING, `tier = 1` | 8.5; 8.5; 9.4; 9.7; 9.7 | 11.1; 10.4; 14.8; 11.2; 10.7 | 9.4; 11.1 | 1.18 |
| Window, `tier = 1` | 12.4; 11.4; 13.6; 14.3; 12.9 | 12.4; 13.0; 18.8; 12.8; 12.7 | 12.9; 12.8 | 0.99 |
| Left join, `tier = 1` | 8.2; 9.0; 9.2; 9.8; 10.0 | 8.9; 8.1; 11.5; 8.0; 8.2 | 9.2; 8.2 | 0.89 |
| Grouping, `tier = 0` | fails with 22012 | 12.7; 12.8; 13.4; 12.5; 12.5 | none; 12.7 | |
| HAVING, `tier = 0` | fails with 22012 | 10.4; 11.1; 12.8; 11.1; 11.0 | none; 11.1 | |
| Window, `tier = 0` | fails with 22012 | 20.7; 21.3; 30.2; 21.3; 21.2 | none; 21.3 | |
| Left join, `tier < 10` | fails with 22012 | 13.2; 13.0; 18.9; 13.0; 12.8 | none; 13.0 | |
| Grouping, `tier = 0`, no zeros | 10.8; 11.2; 11.3; 13.4; 12.1 | 12.4; 10.7; 15.6; 11.7; 10.9 | 11.3; 11.7 | 1.04 |
| HAVING, `tier = 0`, no zeros | 11.0; 10.4; 12.0; 12.9; 11.7 | 11.3; 10.5; 14.6; 10.6; 10.8 | 11.7; 10.8 | 0.92 |
| Window, `tier = 0`, no zeros | 20.6; 21.3; 20.8; 26.0; 21.4 | 22.0; 20.5; 26.0; 20.9; 22.2 | 21.3; 22.0 | 1.03 |
| Grouping, `tier = 1`, no zeros | 7.8; 7.9; 8.4; 9.7; 8.7 | 10.8; 11.1; 14.1; 10.7; 11.0 | 8.4; 11.0 | 1.31 |
| HAVING, `tier = 1`, no zeros | 8.5; 8.4; 8.3; 9.2; 8.8 | 11.5; 9.9; 13.2; 11.6; 11.0 | 8.5; 11.5 | 1.35 |
| Window, `tier = 1`, no zeros | 11.8; 12.3; 11.4; 14.4; 11.3 | 13.6; 13.6; 15.7; 13.1; 13.0 | 11.8; 13.6 | 1.15 |

### EXISTS with an equal key and a range

[The fix for one large key](../bugs/exists-within-thirty-days-tries-every-pair-of-a-large-shipper.md) shows no cost for small ones: 12 million rows, four to a key, and a range of 30 days.
Only the last query is planned as a right join, which is the kind that the fix changed. Both builds gave the same counts.

| Measure | 8069c2e0, runs in order | 559ba614, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| EXISTS, ms | 92.7; 87.5; 92.8; 111.8; 98.3 | 91.2; 94.5; 120.1; 95.8; 98.5 | 92.8; 95.8 | 1.03 |
| NOT EXISTS, ms | 94.7; 85.4; 90.0; 116.2; 93.5 | 90.7; 92.2; 119.2; 95.3; 90.2 | 93.5; 92.2 | 0.99 |
| EXISTS for a tenth of the rows, ms | 27.0; 26.6; 28.1; 33.2; 28.7 | 27.9; 32.4; 37.7; 27.9; 28.6 | 28.1; 28.6 | 1.02 |

## An earlier comparison

ca81cd9a, which has only the earlier fixes, was timed against 8069c2e0 in the same way, five times each.

| Measure | Medians, old and new | New over old |
| --- | --- | ---: |
| TPC-H, all 22, ms | 564; 569 | 1.01 |
| The close, correct queries an hour | 972594; 981829 | 1.01 |
| DO NOTHING of 8M rows, ms | 274; 407 | 1.49 |
| Single-row INSERT, commits/s | 118; 115 | 0.97 |
| Single-row UPDATE, commits/s | 167; 153 | 0.92 |
| Single-row upsert, commits/s | 93; 87 | 0.94 |
| A host process's peak in the close, MiB | 27; 30 | 1.11 |

## Method

For 559ba614, two virtual machines, each of 32 AMD EPYC cores and 128 GiB, that ran nothing else. `cargo build --release --locked --bin ledgerline`.
The commits ran in turn, old first, with no warm-up and no run left out: five times each on the first machine, and three on the second.
Each command makes a fresh mirrored cluster of 4 hosts of 2 segments, without TLS or an archive.

```sh
bench/benchmarks/tpc.py tpch --scale 2
PYTHONPATH=bench python w.py 8000000 600               # each large statement once; 600 of each small one from one client, unprepared
bench/benchmarks/close.py --rows 30000000 --seed 196 --draw 9196 --decks 20
PYTHONPATH=bench python q.py 21000000 30000 12000000   # each query's best of three
```

The second machine ran only the close, and `q.py` with 300000 shippers and without its last four lines.

The machines' hosts have other tenants. The first machine waited 118 processor seconds for its host in the new build's third run, and 96 in the old build's fourth, and `q.py` was slower in both.
In its other runs it waited 2 to 23, and the second machine waited under 1.

Not measured: an archive, restores, failover, growth, buckets, folders of very many files, reject limits, foreign keys other than in the one cascade, many writers at once, reads of the past, data that is not cached, and the other plans that were given up (such as eager sums of floats).

`w.py`:

```python
import sys,time,tempfile
from harness.cluster import Cluster
N,K=map(int,sys.argv[1:])
with tempfile.TemporaryDirectory() as f,Cluster('--load-folder',f) as c,c.connect() as d:
 x=d.execute;now=time.monotonic
 def ms(k,q,n=N):
  b=now();r=x(q);b=now()-b;assert (r.fetchone()[0] if r.description else r.rowcount)==n,k;print(f'{k}_ms={b*1e3:.0f}',end=' ')
 def ps(k,q):
  b=now()
  for i in range(1,K+1):assert x(q,[i]).rowcount==1
  print(f'{k}/s={K/(now()-b):.0f}',end=' ')
 x(f"create table a as select n::bigint id,n%997 v,md5(n::text) s from generate_series(1,{N}) n")
 for t in 'tuo':x(f"create table {t}(id bigint primary key,v int,s text)")
 ms('outcsv',"copy a to 'c/' (format csv)")
 ms('outpq',"copy a to 'p/' (format parquet)")
 ms('copy',"copy t from 'c/' (format csv)")
 for k,m in('c','csv'),('p','parquet'):
  x(f"create external table {k}(like a) location('{k}/') format '{m}'");ms('read'+m,f"select count(*),sum(v),max(s) from {k}")
 I="insert into o values(%s,1,'x')"
 ps('ins',I);ps('upd',"update o set v=v+1 where id=%s");ps('ups',I.replace('%s','2*%s')+" on conflict(id) do update set v=o.v+1")
 ms('update',"update t set v=v+1 where id%2=0",N//2)
 ms('merge',f"merge into t using(select id+{N//2} id,v,s from a where id%4=0)a on t.id=a.id when matched then update set v=a.v when not matched then insert values(a.id,a.v,a.s)",N//4)
 x("insert into u select * from a where id%2=0")
 ms('nothing',"insert into u select * from a on conflict do nothing",N//2)
```

`q.py`:

```python
import sys,time,psycopg
from harness.cluster import Cluster
N,S,M=map(int,sys.argv[1:])
with Cluster() as c,c.connect(options='-c statement_timeout=20s') as d:
 x=d.execute;now=time.monotonic
 def ms(k,q):
  t=[]
  try:
   for _ in range(3):b=now();r=x(q).fetchone()[0];t+=[now()-b]
   print(f'{k}={min(t)*1e3:.1f}:{r}',end=' ')
  except psycopg.Error as e:print(f'{k}=E{e.sqlstate}',end=' ')
 def table(t,s,n,k='shipper_id'):x(f"create table {t} as select {s} from generate_series(0,{n-1}) i distributed by({k})");x('analyze '+t)
 table('shipper','i shipper_id,i%20 tier',S);table('rate','i shipper_id,2 rate',S)
 P='select sum(price) from(select shipper_id,%s as price from billed %s)p'
 G=P%('sum(amount)/sum(quantity)','group by 1')
 Q=dict(g=G,h='select count(*) from(select shipper_id from billed group by 1 having sum(amount)/sum(quantity)>1)p',w=P%('amount/sum(quantity) over(partition by shipper_id)',''),l=P%('sum(amount)/count(rate)','left join rate using(shipper_id) group by 1'))
 for z in 0,1:
  table('billed',f'case when i<{S} or i%11=0 then i%{S} else i%{S//20}*20 end shipper_id,case when i<{S} then 2 else {z} end quantity,10 amount',N)
  ms('alone',G)
  for k,q in Q.items():
   for w in '<10' if k=='l' else '=0','=1':ms(k+w[1:],q+' join shipper using(shipper_id) where tier'+w)
  x('drop table billed');print()
 table('s',f"i id,i%{M//4+17} k,date '2025-01-01'+i%61 d",M,'id')
 for k,w in('ex',''),('nex','not'),('ex10','id%10=0 and'):
  q=f'select count(*) from s a where {w} exists(select from s b where b.k=a.k and b.d between a.d+1 and a.d+30)'
  ms(k+'R'*('Right' in str(x('explain '+q).fetchall())),q)
```

`k.py`:

```python
import sys,time
from harness.cluster import Cluster
N,K=map(int,sys.argv[1:])
with Cluster() as c,c.connect(options='-c statement_timeout=40s') as d:
 x=d.execute;now=time.monotonic
 x("create table o(id bigint primary key,v int)")
 for k,first,back in('own',0,0),('older',K,K):
  b=now()
  for i in range(first,first+K):
   with d.transaction():x("insert into o values(%s,1)",[i]);assert x("update o set v=v+1 where id=%s",[i-back]).rowcount==1
  print(f'{k}/s={K/(now()-b):.0f}',end=' ')
 x("create table port(region int,code int,primary key(region,code))")
 x("insert into port select i/100,i%100 from generate_series(0,9999) i")
 F="foreign key(region,%s) references port on update cascade"
 x(f"create table trip(id bigint,region int,a int,b int,{F%'a'},{F%'b'}) distributed by(id)")
 x(f"insert into trip select i,i%100,i/100%100,i%97 from generate_series(1,{N}) i");x("analyze port");x("analyze trip")
 b=now();x("update port set region=region+1000");print(f'cascade_ms={(now()-b)*1e3:.0f}')
 assert x("select count(*) from trip where region=id%100+1000").fetchone()[0]==N
```
