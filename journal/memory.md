# Holding the memory cap

No process's peak resident size (VmHWM) may pass its cap, 256 MiB for a segment and 1 GiB for a coordinator, without
help from cgroups. A query that cannot fit must fail alone. [Admission](../crates/admission/src/lib.rs) is the first
layer; this is about the other two, in `crates/memory`.

The figures come from `bench/robustness/caps.py --hosts 2` (four segments, 2 million events), which resets every process's peak
before each trial and keeps a neighbour asking throughout. The machine was shared and overloaded, so no time here is a benchmark.

## The first design: reservations and a guard

Operators reserve what they keep. A query is sure of the minimum that admission set aside, and may borrow three times
what would then be left free. An operator that is refused spills; nothing waits for memory. Beneath that, the allocator reads
the real resident size after every megabyte or two that a thread asks for. Near the cap it returns freed pages, then makes
everyone spill, then cancelled the query with the largest reservation. These choices were reasoned, and no rival was built.

That held for many ordinary rows. Each kind of join, a single huge key, grouping, percentiles, set operations, shared
CTEs and whole-partition windows over 800 MB of rows all answered, with primaries at 228 MiB or less.

## What broke it

With one hostile client, 11 of 58 trials failed. Processes were limited to 6 GB, which is how they died.

| The client | Before | After |
| --- | --- | --- |
| 40 columns computed from a 15 MB string | primaries died; the neighbour was cancelled four times, for holding "0 MiB" | 53200, 171 MiB |
| one 15 MB column, selected 100 times | primary at 680 MiB | 53200, 168 MiB |
| inserts rows of 1 to 15 MB | primary at 349 MiB | answered, 178 MiB |
| a 10 MB parameter, used 300 times | coordinator died | 53200, 616 MiB |
| a 10 MB literal above a UNION of 300 | coordinator died | 53200, 639 MiB |
| 100,000 subqueries | coordinator at 1,245 MiB | 53200, 876 MiB |
| 150,000 statements in one string | coordinator at 1,727 MiB | 53200, 877 MiB |
| 2,000 prepared statements | coordinator at 1,382 MiB; the neighbour failed 11 times | 53200, 657 MiB |
| inserts into 1,000 columns | refused: "needs 215 MiB" | answered, 74 MiB |

Peaks include freed pages that jemalloc keeps, up to 219 MiB and 877 MiB. The causes were four.

1. **Reservations describe what operators keep, not what passes between them.** The guard saw the total, but blamed the wrong query.
2. **An allocation cannot be refused.** One step of one thread could make hundreds of megabytes before any check.
3. **Trees were estimated from their text,** and binding and planning can copy a subtree any number of times.
4. **Each prepared statement had an account of its own,** and each account may always have 4 MiB.

Reading the code found a fifth: what a query had *borrowed* counted against what it might *require*. So when newcomers' minimums
had claimed the pool, a large but innocent join was refused the buffer with which to spill.

## What we do now

**The allocator charges each block of over 64 KiB to its query** (`owners.rs`), and the ledger takes the greater of that and the
reservations. The victim is the query with most that it can neither spill nor was promised, and it is woken if it is waiting.
Counting each thread's net bytes would be simpler, but frames are taken by one thread and freed by another, so a long query's count would
drift without bound. A trailer on each block would push every power of two into the next size class. Both were reasoned and not built.

**Whatever makes an oversize value asks first** (`step.rs`), for three copies of it, and batches are cut to 2 MiB between operators
(`oversize.rs`). We considered blocking in the allocator instead, but a blocked thread may hold a lock that the one it waits for needs.

**Trees are weighed, not estimated** (`weighing.rs`). We first wrote a better estimate, with a test that compared it with jemalloc's
peak for 26 shapes of syntax. It was too low for 19: one more `,1` takes 1.5 kB in a list, 2.9 kB among outputs and 4.6 kB in ORDER BY, and
`union(((select 1)))` takes 31 kB. A safe estimate would have refused a VALUES of 100,000 rows, so it was never committed. Now the parser's
dialect, the binder and `Expr::clone` pass a checkpoint, and work that outgrows its reservation is unwound. Long statements take turns.
A large VALUES stays on the coordinator and travels as rows; any other large plan counts four times towards its query's minimum.

**A session has one account** for messages, trees, portals, cursors, savepoints and results. A quarter of the pool is kept from
sessions that hold over 4 MiB, since nothing can be taken back from them.

**A refused query gets a second chance,** one such query at a time, with one worker and half the pool as its minimum. Without it, 20 sorts of
15 MB rows at once all failed, each refused for what the others held. With it, 40 of 40 answered, at 201 MiB.

## Wrong guesses

- A flat 256 KiB for each running query's batches in transit: 20 clients with 300 cursors each took the coordinator to 2,044 MiB. Now each
  batch carries its reservation, and a stalled query that cannot borrow runs ahead to disk: 753 MiB with 40 such clients.
- A session that held all it might could not parse its own ROLLBACK. Very short statements are now always parsed.
- Weighing sees a vector only after it has doubled, which copies it. `SELECT *,*,...` reached 977 MiB. A leap now needs real room for the next.
- Room made for an oversize value, and then the copies that filled it, were both counted. A load of 15 MB rows was refused at its first attempt in at least 7 of 26
  runs, and once in a test at its second too. Counting them once, it was in none of 25 (a development build).
- Cancelling was not enough. A victim frees nothing until its tasks get a thread, and 40 joins at once touched 256 MiB in a development build.
  We had cancelled only what was beyond the tolerance, and let the rest run on. Now the others pause before each batch until the process has shrunk,
  and nine trials of 40 or 100 queries at once peaked at 230 to 245 MiB. 97 of their 540 queries took a second chance: admission had guessed
  24 bytes for strings of 400, and let too many in.

**More slack.** 245 of 256 MiB is too close. The guard's margin was then widened from a seventh of the cap to a fifth: shedding starts
at 205 MiB rather than 219, and a segment lends 149 MiB rather than 164. The figures above are from before that.

## Beside the close

`bench/benchmarks/close.py --hostile --via sql --decks 6 --idle-sessions 260`, at 100 million events: 0 wrong, 0 failed, primaries at 211 MiB.
Admission gave the hostile clients only 13 turns in that time. In a profile of the close at 10 million events, the allocator's
wrappers, the broker and the measuring of batches together take about 2% of the samples. We did not measure their share before.

## Why the margin was thin

At 300 million events on 3 hosts x 1 segment (`84e97bf`, a busy machine), the worst primary reached **247**, 229 and 225 MiB in three
runs, though shedding starts at 205. Two guesses failed. With 8 threads instead of 21 it reached 218 and **254** MiB. Lending 133 MiB
instead of 149 gave 221 to 230 MiB, and broke two tests of long values.

So we stopped guessing. A trial build sampled jemalloc's counters every millisecond, and recorded each of the guard's looks. These are
three of its peaks, in MiB (`bench/benchmarks/close.py --rows 300000000 --hosts 3 --segments-per-host 1 --via sql --decks 2`):

| Resident | Lent by the broker | Pages in use | of which threads' caches | Freed pages | Mapped | Code | jemalloc's metadata |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 229 | 121 | 128 | 39 | 6 | 226 | 20 | 8 |
| 231 | 78 | 128 | 43 | 66 | 249 | 20 | 8 |
| 238 | 102 | 165 | 32 | 2 | 231 | 19 | 7 |

Queries were well within their loans. In the first and last rows, 60 to 90 MiB are mapped and are neither in use nor free. There were three causes.

1. **A purge in progress.** jemalloc first takes all freed pages off its lists, and then gives them back one stretch at a time. Meanwhile
   nobody can reuse them, so every thread takes fresh ones, and a purge by any other thread *returns at once, having done nothing*. Of the 469
   purges that took over a millisecond, the median took 3 ms, a tenth over 37 ms and the longest **182 ms**. Only the other threads' speed
   limited the overshoot, which is why it was rare, and worst on a busy machine. The guard also took those pages for live data.
2. **Pages that are allocated and not yet touched.** The guard looked when a block was asked for, but the kernel counts it as it is filled. At the
   last peak the process grew by a megabyte a millisecond, inside two 19 MiB blocks, while the pages in use *fell*.
3. **Threads' caches,** which no purge reaches and no account covers: 30 to 45 MiB with 21 threads. That is 2 MiB for each, so one
   segment on a machine of 64 cores would have passed the cap by these alone.

The remedies are in `heap/` and `guard.rs`. Large blocks have since left jemalloc for [a pool](reusing-pages.md), which is purged only as far as needed.

- jemalloc's hooks count each page as it is handed out, touched or not. The guard looks after every 256 KiB of such growth, before the block is used.
  Reading jemalloc's own statistics instead takes locks on every size class, so we do that only once the threshold is passed (reasoned, not measured).
- One thread purges from 205 MiB. Above 218, any thread that has grown waits for it. We had ruled out blocking in the allocator, but this wait is
  for a thread that needs none of our locks. jemalloc's timed purges are off, since they would turn ours into nothing in the same way.
- The workers' caches share an eighth of the cap, at most. With 8 threads that changes little.

So freed pages cannot take a segment past 218 MiB and 256 KiB for each thread. Live data can, and from 222 MiB queries are cancelled.

| | Before | After |
| --- | --- | --- |
| Each primary's peak at 300 million, the two builds in turn, three runs of each | 210 to 225 MiB | 205 to 208 MiB |
| The same, in other runs | 210 to 235 MiB (three runs) | 204 to 209 MiB (five, `5db57dc`) |
| Processor time of the three primaries, in the runs in turn | 288, 240, 306 s | 275, 256, 236 s |
| `crates/memory/tests/churn.rs`: 48 threads that never hold over 144 MiB | 311 to 318 MiB | under 230 MiB |
| The close at 100 million on a quiet machine, queries an hour, in turn | 165, 208, 205 thousand | 197, 225, 199 thousand |
| Its processor time, with the load and the check | 1,723, 1,607, 1,658 s | 1,636, 1,574, 1,638 s |

The last two rows include [the paged manifest](deep-segments.md), and show no change beyond the noise. There are about a fifth more page faults at 300 million.

The coordinator's 817 MiB under a hostile client was no leak: shedding starts at 819, and it kept its freed pages until then. Now a heap is also purged each time
that it has grown by 192 MiB, and when more than half of it is idle. Under fourteen of the hogs that attack it, four clients each, its peak is 760 MiB. By the same
rule as above, freed pages cannot take it past 870.

## A recursive UNION

Its seen rows did not spill. It cannot be divided and finished in parts, since each round needs its answer before the next exists, and reading all earlier rows
once a round is quadratic in a long chain (reasoned, not built). They are now 16-byte digests, which become a hash table in a spill file when memory is refused (`seen.rs`).
Five million rows of 400 bytes answer. The price is that an endless UNION now runs until it is cancelled or meets the spill quota, where it used to get 53200.

## Hot keys

Statistics give each column's commonest values, and the planner carries them through joins and, by evaluating them, through expressions of one
column. With broadcast and early aggregation off on 32 segments, the busiest segment gets 1.13 times the mean when the hot key is NULL, and 1.32 times
when joining on `shipper_id + 1`. The remedy is chosen by cost: 300,000 shipments were sent to their shippers' segments, ten times the mean to one,
since that saved a motion. Nothing finds a hot key while running, nor one made of several columns.

## Still weak

- Grouping or joining *by* 15 MB strings may fail with 53200 even alone.
- A finished join table cannot yield.
- Only a query that has sent no row, and is not a COPY or after a write in its transaction, gets a second chance.
- The footer cache and calls in flight are charged to nobody. They come out of the 56 MiB that is never lent.
- A cancelled query needs a thread in order to let go. The guard used to be a race for that reason; it now [refuses allocations](refusing-allocations.md), and charges small blocks too.
- The spill quota is tested with a pretended total, not by filling a disk.

## Second chances, and what else is counted

A query that is refused memory before it has sent a row gets a second chance with half of the pool, or without it if that is not free within 15 s. If only its
neighbours stop it then, it waits 30 s for all but the short lane's quarter, and if less proves too little, for as long as that takes. On the coordinator,
parse trees, plans, cursors and results are counted too, and a result that its client does not read goes to disk. What sessions keep between statements
leaves an eighth of the pool to statements, and half of that is for superusers. When the disk's room for spill files runs out, whoever holds the most fails.
Compaction is not admitted. Where a query would be refused, it has the borrowers spill, and waits up to a minute for the room.
An expression that may not keep a compiled pattern compiles it again for each batch.
