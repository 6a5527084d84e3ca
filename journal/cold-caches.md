# Cold caches and short loops

## The problem

After [rows were partitioned once](partitioning-once.md), the profile under 40 clients was flat: no function of ours had 3%. By call graphs, a deck of
`reconciliation` spent 21% in scans, 16% in sending, 10% in hashing text, 10% in the allocator and 14% in the kernel. So this work is a number of small
things. The largest was not in any profile, because it is spread over all of them.

## What was changed

**A heavy query keeps its thread for up to 12 ms** ([scheduler.rs](../crates/executor/src/worker/scheduler.rs)). Every task used to yield after a millisecond, and came
back, often on another core, to find its tables and buffers gone from the cache. The slice now grows with the time that the query has had. After its first
millisecond it still ends as soon as a much lighter query is next. [An earlier trial](moving-rows.md) of longer slices found nothing, but there
16 workers shared 8 cores, so the kernel was switching them anyway.

**A large redistribution has three times the allowances**, as motions through relays already had. A task that waits for credit loses its thread too, so this
goes with the longer slices: by itself it gave nothing. Each such motion is admitted with 6 MiB and not 4. So it is left out of plans without one, and of plans
with more than twelve, which might no longer be admitted.

**A run-time filter that lets everything through rests for less long** ([trial.rs](../crates/columnar/src/key_filter/trial.rs)). It rested for 64 batches, but a table in
the order of time often has all of its matches in one stretch. In `invoice_footing` 5.1 million rows passed where about 2.5 million match, and in `margin_audit`
1.0 to 1.4 million for 0.4. The rest is now an eighth of the time for which the filter has been useless, if it spares a motion.

**Shorter loops.** None of these changes a stored or sent bit.

- xxh3 of 4 to 32 bytes is compiled into the loops of motions and filters, and a dictionary's values are hashed once.
- Joins and groupings share one hash of their keys, which reads a short string as two words. Short strings are compared in one vector instruction.
- Looking bits up, for NULLs and for filters, is three loops, of which two are vectorised. Numbers of 33 to 57 bits are unpacked eight at a time.
- The set of a DISTINCT aggregate holds a tag beside each row number, so a probe reads one word. For integers with a short range the tag is exact.

## Measurements

On 32 AMD EPYC threads with 40 clients and the writer: three decks of `reconciliation` at 30 million rows, and five of `scattered` at 100 million. Each figure is **one run**
of about ten seconds, in processor seconds a deck for the whole machine, and answers were not checked. The host's other tenants came and went, so the runs are in groups that
were close in time. Six other runs of each workload, in which the VM waited up to 76 s for its host, were slower whatever the setting, and are left out.

| With the shorter loops, and | `reconciliation` | `scattered` |
| --- | --- | --- |
| Slices of 1 ms | 90.4, 92.9, 88.2 | 44.3, 45.3, 46.0 |
| Slices of 8 ms for heavy queries, never cut short | 86.6 | 44.5 |
| Slices of 1 ms, and large allowances | 89.7 | 47.4 |
| Slices of 8 ms, large allowances and shared lists of freed blocks | 82.7 | 43.6 |
| *Half an hour later:* slices of 1 ms | 91.9 | 48.1 |
| Slices of up to 12 ms | 87.5 | 45.0 |
| **The same, with large allowances** | 84.2 | 42.5 |
| Slices of up to 33 ms | 86.8 | 44.6 |
| 12 ms, with shelves | 85.7 | 43.2 |
| 12 ms, with shelves and large allowances | 81.0 | 42.7 |
| 12 ms, with thin link-time optimisation and two code units | 82.6, 84.8 | 44.2, 45.8 |
| *Minutes later, and all slower:* slices of 1 ms | 99.1 | 52.2 |
| Slices of up to 33 ms | 92.6 | 47.2 |
| 33 ms, with shelves and large allowances | 85.5 | 46.2 |
| 12 ms, with those and link-time optimisation | 91.9 | 46.7 |

The row in bold is what was kept, except that it gave large allowances to every plan. It made 117,000 and 243,000 queries an hour. Short queries' p95 was 0.11 to 0.25 s on
`reconciliation` and 0.04 to 0.13 s on `scattered` in these runs, with no pattern. The shorter loops and the filters' rests were **not timed against the old code on a quiet machine**.
On an overloaded one they took a deck of `reconciliation` from between 82 and 98 processor seconds to between 71 and 77.

## Tried, and not kept

| Option | Result |
| --- | --- |
| A shelf of freed blocks of 32 KiB to 1 MiB for each worker (`64a81007`) | Perhaps 3%, which is within the noise. It is the third such trial, and would hold 12 MiB outside any account. |
| Link-time optimisation | 1 to 4% less, in two runs. A clean build took 262 s against 161, side by side. |
| Huge pages; rarer collection of jemalloc's caches | 93.3 and 46.8; 91.2 and 47.5. Compare these and the next with the first row above. |
| Four long queries at once; one worker for each pipeline; stores that keep half a share | 90.9 and 47.3; 86.4 and 46.9; 89.9 and 46.3. The first two left more cores idle. |
| Not zeroing the order of a buffer's rows before sorting into it | The sort went from 1.7% to 2.5%. Zeroing had been fetching those lines far faster than scattered writes do. |
| Testing a Bloom filter without prefetching | From 2.6% to 3.6%. |

I first took the flat profile to mean that we were short of instructions, since two threads share each core. The last two rows say that it is as much the cache.

## The shared hash hung a join

The fuzzer's next long run stalled within a minute on six of eight machines. A join's keys have been made comparable before they are hashed, and the hash that it now shares with groupings did that again. For a `numeric` that loses
bits, so two keys could collide under every seed, and the join tried one seed after another for ever, holding its thread. `SELECT count(*) FROM a JOIN a b USING (n)` over the numerics from 0 to 20,000 was enough. No script had
so many such keys, the change had not been fuzzed, and a reading of it had missed this. A join now gives up after 32 seeds.

## Not done

- The [list from before](partitioning-once.md#not-done) stands. By the profile, a grouping that feeds a join would save 2 to 3% of `reconciliation` by not storing its rows again.
- A message is gathered and then copied again to be packed, which is 2%.
- A filter on a text key still decodes and hashes every row of the table, which is a tenth of `reconciliation`.
- A top-N by partition sends all the rows of a hot partition to one segment (`last_click` of `skewed`).
