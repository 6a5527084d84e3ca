# What the fixes cost in speed

8069c2e0 against ca81cd9a, which has all but the last few fixes. None of those was timed.

## Queries, loads, writes and files

- **A large `INSERT ... SELECT ... ON CONFLICT DO NOTHING` takes 1.49 times as long.** The ranges do not overlap. It now writes its key columns twice, which is the likely cause (not profiled).
- **Single-row UPDATEs a second fell 8%, and upserts 6%.** Both medians lie below the old range, but the ranges overlap. The audit's appends are a candidate; no fix was timed by itself.
- Every other median lies within the old build's range.

| Measure | 8069c2e0, runs in order | ca81cd9a, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| TPC-H scale 2, 22 queries, ms | 553; 545; 587; 594; 564 | 537; 580; 562; 569; 576 | 564; 569 | 1.01 |
| TPC-H load by COPY FROM STDIN, s | 7.1; 7.1; 7.7; 7.5; 7.3 | 7.4; 7.1; 7.3; 7.1; 7.4 | 7.3; 7.3 | 1.00 |
| COPY of 8M rows from a CSV folder, with a key, ms | 1127; 1122; 1175; 1227; 1093 | 1060; 1174; 1133; 1119; 1261 | 1127; 1133 | 1.01 |
| Single-row INSERT, commits/s | 118; 134; 129; 103; 115 | 124; 98; 115; 125; 96 | 118; 115 | 0.97 |
| Single-row UPDATE, commits/s | 170; 210; 167; 160; 164 | 153; 127; 148; 161; 154 | 167; 153 | 0.92 |
| Single-row upsert, commits/s | 100; 101; 92; 91; 93 | 89; 79; 87; 95; 85 | 93; 87 | 0.94 |
| UPDATE of 4M rows, ms | 83; 83; 85; 82; 87 | 79; 83; 81; 83; 82 | 83; 82 | 0.99 |
| MERGE of 2M rows, half new, ms | 184; 196; 195; 194; 204 | 197; 203; 191; 187; 199 | 195; 197 | 1.01 |
| DO NOTHING of 8M rows, half new, ms | 257; 274; 268; 293; 303 | 413; 423; 407; 386; 404 | 274; 407 | 1.49 |
| Read of a CSV folder, 8M rows, ms | 732; 653; 805; 751; 706 | 683; 774; 692; 685; 930 | 732; 692 | 0.95 |
| Read of a Parquet folder, ms | 252; 255; 244; 264; 249 | 242; 258; 248; 247; 299 | 252; 248 | 0.98 |
| Export to a CSV folder, ms | 419; 445; 458; 454; 412 | 406; 433; 471; 453; 439 | 445; 439 | 0.99 |
| Export to a Parquet folder, ms | 487; 523; 507; 538; 515 | 467; 513; 526; 520; 566 | 515; 520 | 1.01 |
| Whole run, wall s | 32.7; 31.6; 34.4; 35.9; 33.95 | 33.7; 37.6; 35.2; 33.6; 36.9 | 33.95; 35.2 | 1.04 |
| Whole run, processor s | 193.5; 186.7; 204.5; 202.4; 194.5 | 192.5; 202.1; 198.7; 194.7; 206.1 | 194.5; 198.7 | 1.02 |

### Method

A virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else (its host has other tenants). `cargo build --release --locked --bin ledgerline`.
Five runs of each commit in turn, old first, with no warm-up and none left out. Each command makes a fresh mirrored cluster of 4 hosts of 2 segments, without TLS or an archive.

```sh
bench/benchmarks/tpc.py tpch --scale 2        # the figure sums each query's best of three
PYTHONPATH=bench python w.py 8000000 600      # each large statement once; 600 of each small one from one client, unprepared
```

All ten runs gave DuckDB's 22 answers with no process over its cap, and `w.py`'s row counts were right.
Not measured: an archive, restores, failover, growth, buckets, folders of very many files, reject limits, foreign keys, racing MERGEs, reads of the past, and the plans that were given up (such as eager sums of floats).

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

## The close

No cost shows in its rate. Host processes, mirrors and standbys peak 2 to 4 MiB higher. All ten runs had nothing wrong, failed or retried, and no process over its cap.
The commits and method are the same, on a second machine. The queries ran for only 7 to 8 s a run, and 30 million events are not the published 100 million.

```sh
bench/benchmarks/close.py --rows 30000000 --seed 196 --draw 9196 --decks 20
```

| Measure | 8069c2e0, runs in order | ca81cd9a, runs in order | Medians | New over old |
| --- | --- | --- | --- | ---: |
| Correct queries an hour | 924049; 973077; 996027; 955913; 972594 | 947647; 1004519; 981829; 981840; 921281 | 972594; 981829 | 1.01 |
| Short queries' p95, ms | 32; 31; 32; 33; 28 | 30; 29; 36; 46; 33 | 32; 33 | 1.03 |
| The writer's median of 9 commits, ms | 202; 175; 161; 184; 169 | 190; 150; 183; 166; 206 | 175; 183 | 1.05 |
| The writer's slowest, ms | 350; 329; 225; 368; 314 | 318; 376; 340; 417; 287 | 329; 340 | 1.03 |
| COPY of 2,991 MB of CSV, s | 9.4; 6.7; 6.6; 6.8; 6.6 | 7.0; 6.6; 7.0; 6.8; 7.0 | 6.7; 7 | 1.04 |
| A host process's peak, MiB | 26; 27; 27; 27; 27 | 30; 30; 31; 30; 30 | 27; 30 | 1.11 |
| All processes' peaks, MiB | 1586; 1576; 1640; 1604; 1579 | 1621; 1653; 1589; 1628; 1698 | 1586; 1628 | 1.03 |
