# Batches that refer to values

## The problem

Every operator handed the next a `Batch` of freshly written arrays. So a filter copied each column that it passed, each join in a chain copied all the
columns before it, and a moved row was narrowed, scattered, packed, unpacked and widened. On workloads of joins, gathering, `memmove` and the allocator
were 21 to 23% of the time, and the joins and groupings themselves 11 to 15%. The aim is that a value is written once, where it is used or sent.

**The roofline below changed the plan.** Selections between filters and joins, which look like the whole job, remove about 1% of the time of these queries.
The copies that cost are in motions, buckets and scans, and in the allocator. So a reference must be able to point at values in *any* form, not only at an array.

## The roofline

The release build of `f1b01b6e`, on 2 hosts of 2 segments of 256 MiB, with 10 million rows of each workload, cached. The queries are the three of each workload
with the most processor time in a deck, each run alone. The machine (AMD EPYC, 32 threads, 1 MiB of L2 each) was overloaded by other work, so there are no waits
here, only shares and bytes, each from one run. With 4 segments a quarter of a motion's rows stay at home, so a wide cluster moves a little more.

### Where the time goes

Percent of the primaries' samples, 3,400 or more for each query, by `perf record -e cpu-clock --call-graph dwarf`. A sample goes to the allocator or the kernel
if it is there, and otherwise to the innermost frame that is not a general routine such as `take` or `memmove`. About 3% fits no column.

| Query | Processor s | Scan | Move and spill | Kernel | Allocator, page faults | Filters' and joins' output | Join | Group and sort | Expressions |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `marts/customer_mart` | 7.2 | 8 | 33 | 12 | 17 | 1.5 | 5 | 16 | 6 |
| `marts/margin_explore` | 1.5 | 27 | 13 | 14 | 11 | 1.7 | 20 | 10 | 2 |
| `marts/best_products` | 1.0 | 13 | 4 | 5 | 7 | 0.4 | 1 | 56 | 11 |
| `reconciliation/contra_accounts` | 2.2 | 16 | 18 | 14 | 11 | 2.8 | 21 | 11 | 1 |
| `reconciliation/margin_audit` | 1.0 | 43 | 7 | 14 | 8 | 3.3 | 20 | 2 | 0 |
| `reconciliation/postings_per_order` | 1.9 | 15 | 27 | 18 | 9 | 0 | 0 | 29 | 1 |
| `skewed/visitors_by_page` | 0.5 | 8 | 18 | 7 | 10 | 0.1 | 0 | 53 | 0 |
| `skewed/busiest_visits` | 0.8 | 11 | 12 | 9 | 10 | 1.2 | 7 | 45 | 0 |
| `skewed/last_click` | 0.5 | 7 | 17 | 8 | 9 | 12.0 | 0 | 44 | 0 |
| **Mean** | | **16** | **17** | **11** | **10** | **2.6** | **8** | **29** | **2** |

The 12% of `last_click` is the filter inside its `PartitionTopN`. Cutting across the columns, on average: narrowing, packing and widening are 7.9%,
decoding stored text 6.0%, hashing strings 4.6%, and copying strings 2.8%. Of the allocator's 10 points, 4.7 are jemalloc's path for large blocks,
3.4 the rest of it, and 1.8 page faults. About 2 of those points are the copying and zeroing that it does for its callers.

### How often a byte is written

Nearly every step writes to a new buffer, so the bytes that are allocated stand for the bytes that are written. They were counted on one segment by uprobes on
`__rust_alloc`, `__rust_alloc_zeroed` and `__rust_realloc`, with a stack for each block of 1 KiB or more. That misses reused scratch space, the kernel's own copies
and any call that was inlined, and it counts a buffer's unused capacity. The probes lost a few stacks of `customer_mart`, and too many of `last_click` to divide it.

The *least* is what must be written outside a batch that stays in the cache: each byte that is read from a table or a spill file once, each moved byte
twice (into its message, and out of the socket), and the operators' state once. State is the sum of their peaks, and plans, spills and widths are taken as they are.

| Query, in MB on one segment | Read | Moved | State | Least | Written | Times | Scan | Move and spill | Group | Expressions | Join | Filters' and joins' output | Blocks allocated |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `customer_mart` | 252 | 95 | 331 | 773 | 3,765 | **4.9** | 440 | 1,934 | 545 | 384 | 230 | 102 | 646,000 |
| `margin_explore` | 102 | 16 | 53 | 187 | 524 | **2.8** | 205 | 133 | 73 | 17 | 77 | 14 | 61,000 |
| `best_products` | 20 | 2 | 29 | 53 | 464 | **8.8** | 191 | 12 | 70 | 153 | 3 | 5 | 68,000 |
| `contra_accounts` | 39 | 42 | 83 | 206 | 716 | **3.5** | 204 | 228 | 167 | 5 | 87 | 17 | 101,000 |
| `margin_audit` | 33 | 12 | 28 | 85 | 423 | **5.0** | 284 | 49 | 12 | 1 | 65 | 12 | 70,000 |
| `postings_per_order` | 67 | 44 | 54 | 209 | 959 | **4.6** | 197 | 406 | 340 | 0 | 0 | 0 | 77,000 |
| `visitors_by_page` | 3 | 5 | 21 | 34 | 189 | **5.6** | 23 | 44 | 119 | 0 | 0 | 0 | 30,000 |
| `busiest_visits` | 10 | 6 | 42 | 64 | 293 | **4.6** | 87 | 59 | 120 | 0 | 10 | 10 | 43,000 |
| `last_click` | 5 | 3 | 46 | 57 | 266 | **4.7** | | | | | | | 55,000 |

`postings_per_order` is the plainest case: a scan, one motion of 44 MB, and a grouping that spills most of it. Its rows are written eight times on the way.

| Write | By | MB | Needed? |
| --- | --- | ---: | --- |
| Narrowed, or compacted, into the buffer | `Narrower::keep`, `NarrowColumn::of` | 45 | Only if a buffer holds several batches |
| Scattered into pages | `into_pages`, `Scattering::arrays` | 65 | Yes |
| Packed into one run of bytes | `packing::pack` | 59 | No: a page's buffers can go to `writev` as they are |
| Read from the socket | `FrameReader::next` | 44 | Yes |
| Unpacked | `packing::Input` | 27 | No. Integers already point into the frame, but strings do only if the message is sorted by partition |
| Runs joined, for the spill file and for readers | `NarrowColumn::join` | 52 | Only for runs too short to write or read in place |
| Read back | `SpillBlocks::read` | 34 | Yes, while it spills |
| Widened | `widen`, `widen_runs` | 53 | Once, in the cache, for the columns that are read |

In `customer_mart`, moving and spilling write 20 times what crosses the wire. Its md5 keys alone are packed (91 MB), scattered (90), joined (122) and spelled out again (204).

### What that means

- Bandwidth is not the limit. At the 7.6 GB/s of [an earlier measurement](moving-rows.md), on another machine, all these writes would take 17 to 28% of each query's time,
  and the least 3 to 6%. Each pass also pays for a loop, for an allocation and for memory that is not in the cache.
- **All the steps below should together save about a fifth of the processor time**, and a third of `customer_mart`'s. That is a rate of 1.25 times, not twice.
  The rest must come from groupings (29%), from filtering stored data without decoding it (16%), and from plans that move less: `contra_accounts` broadcasts
  2.7 million rows to join them with 2.5 million, and `customer_mart` has a partial aggregate that turns 10 million rows into 9.9 million.

## How others do it

| | Selections | Text | Reuse of buffers |
| --- | --- | --- | --- |
| DuckDB (`data_chunk.cpp`, `vector.hpp`) | Slicing a chunk makes each vector a dictionary. A cache merges each distinct selection once. Kernels read data, selection and validity in one unified format. | | Each chunk has a cache for each vector, from which it is reset. |
| Velox (its guide to vectors, `BaseVector`) | A dictionary can wrap a vector of any type. Lazy vectors load late. | A view of 16 bytes: length, and then 12 bytes inline or a prefix and a pointer. | A vector is reused if nobody else holds it. |
| DataFusion (pull requests 11587, 14823 and 20500, issue 11628) | None: a filter copies, and coalescing copies again. | Arrow's views. They keep whole buffers alive, so compaction was proposed or added in coalescing, sorting and repartitioning, one at a time. | |

DataFusion's history is the warning. If a type that refers to other memory is also the type that operators keep, then each keeper must remember to compact it.

## The options

None but the last was built, so these are reasons and not measurements.

| Option | For | Against |
| --- | --- | --- |
| 1. One selection for the whole batch, which every kernel obeys | No gather even for a column that is read | A join's sides have different rows. Every kernel gets a second loop, which is not vectorised, and must not fail on a row that was dropped. |
| 2. Arrow dictionaries of every type, as DuckDB and Velox have | `Batch` keeps its shape | Any of some 150 readers in the executor could forget the form, and would panic. A dictionary cannot point at narrow or stored values. |
| 3. Lazy columns hidden inside `Batch` | No caller changes | A sort or a spool would keep a join's table alive, with no reservation. `columns()` would gather silently, and could not fail. |
| 4. Arrow's string views for all text | A take copies 16 bytes, and prefixes decide most comparisons | A third form for every text kernel, and DataFusion's trouble. It is 16 bytes where a position is 4. Strings are copied mostly to be sent or kept, which views do not save. |
| 5. **A second type, `BatchView`, for rows in flight** | The compiler stops a keeper from holding references. Kernels see only the forms that they see today. Operators change one at a time. A source can have any form. | Two types of stream. A column that is read is gathered whole, even if a CASE needs few of its rows. |

So a string view here is a position of 4 bytes: a deferred column, or a `TextDictionary` over a build side's strings. Prefixes belong inside the sort, which is the one place where they pay.

## The types

They are in `crates/model/src/view/`, [once that is brought back](#what-is-built-and-what-comes-next). `Batch` does not change: it is what is kept, spilled, sent, and given to a kernel.

```rust
pub struct BatchView { columns: Vec<ColumnView>, rows: usize }
pub struct ColumnView(Form);
enum Form { Dense(ArrayRef), Deferred(Arc<Deferred>) }
struct Deferred { source: Source, selection: Selection, gathered: OnceLock<ArrayRef> }
pub struct Selection(Rows);
enum Rows { Range(Range<u32>), Listed(Arc<UInt32Array>) }
pub struct Source { values: Values, width: usize }
enum Values { Array(ArrayRef), Other(Arc<dyn Gather>) }
pub trait Gather: Any + Send + Sync {
    fn gather(&self, positions: &UInt32Array) -> Result<ArrayRef>;
    fn gather_range(&self, rows: Range<u32>) -> Result<ArrayRef>;   // by default, through `gather`
}
```

A view has `project`, `slice`, `filter` and `select`, which copy no value, and `gather` and `gather_columns`, which make a `Batch`. A reader that can use a source
as it is asks `ColumnView::parts`, and then `Source::as_array` or `Source::downcast`.

| Invariant | Why | How it is kept |
| --- | --- | --- |
| A view is dropped before its holder asks for the next. | Its producer is then still suspended, and still holds the reservation for every source. | Whatever keeps rows takes a `Batch`, and `coalesce` gathers what it holds back. Nothing checks a new operator that stores a view. |
| A deferred column is one selection of one source. | Gathering is one pass, however long the chain was. | `select` composes selections, once for all the columns that share one. |
| A column is gathered from its source at most once. | A join's key is often also an output. | Clones share `gathered`. Later selections refer to that copy, which is in the cache. |
| Every position is in range, even beneath a NULL. A NULL position is a row of NULLs. | Loops test nothing, and an outer join needs no other form. | Composing and gathering check bounds once for a batch. The test mode checks beneath NULLs. |
| Gathering reads only memory that does not change, waits for nothing, and has no error that depends on a value. | It may happen late or never, and must not change which errors a query raises. | The contract of `Gather`. So an expression is never deferred. |
| `width` bounds the bytes that gathering writes for a row. | A view's size is known without gathering it. | A property test. |
| A view that leaves an operator has over 64 rows and a bound within `OVERSIZE_BYTES`, or else is dense. | A gather writes no more at once than an operator did before, and huge values take the paths that they took. | `oversize::settle`. |

In the executor, `Run::open_views` gives `Views`, and `Run::open` gives `Rows` as before. An operator that outputs views gathers them under its own meter if its
reader wants `Rows`. Otherwise the time of a gather is charged to whoever reads the column, so EXPLAIN ANALYZE will show it moving upwards.
An expression is compiled for just the columns that it reads (`rowset/reads.rs`), so `expr` knows nothing of views.

## How each part treats a view

The numbers are those of the steps below.

| Part | What it gathers | Step |
| --- | --- | --- |
| Filter, run-time filter | The predicate's columns. The rest get a selection. | 1 |
| Projection | The operands of its expressions, and a column that it repeats. | 1 |
| Join, with one build row for a key | Its keys, and the residual's columns for the candidates. Both sides of the output are deferred, the build side to the table's own narrow columns. | 1 |
| Join, with several, or with a band or a disjunction | Its probe columns too, so that a build row further down is read once and not once for each match. The output is deferred. | 1 |
| Limit, UNION ALL, WITH, and the other operators that only pass columns on | Nothing. | A1 |
| Partial aggregate, `PartitionTopN`, top-N sort | Keys and arguments. Other columns only for the rows that are kept. | A1 |
| Join's build side, sort, window, spool | Each column once, into the place where it is kept. | A2 |
| Motion's sender, buckets, a join's partitions | The keys. Other columns go from their source to the narrow buffer in one pass. | B2 |
| Motion's receiver, reader of a partition | Nothing: a message's narrow columns are sources. | B3 |
| Scan | What its own filters read. Other columns are sources over blocks that have been read and checked. | C2 |
| Writes, the client, checkpoints, recursion | Everything, as today. | |

**Memory.** A view has no reservation, as a batch in flight has none. Its sources are covered by their owners: a table by its join, a message by the motion's credit or
the partition store, a block by the scan's cursor. `Batch::held_bytes`, `compact` and every reservation stay as they are, because no keeper sees a view.
A join's text still leaves as a dictionary over the whole build column, so keepers must still flatten that.

**Spills and the wire** hold `NarrowBatch`, as today, and never a selection or a source. No format changes. Work on larger messages or fewer hops can rely on that:
a moved batch is a `NarrowBatch` that is sorted by partition, and step B1 changes only how its bytes reach the socket.

**Results that are kept between queries** must be a `Batch` or a `NarrowBatch`. A view says nothing of the file that it came from, and both the scan and `coalesce` join
rows of different files, so a fragment that is kept for each file needs a stream for each file. A table's columns are now shared by `Arc` and never change,
but its `matched` flags and its reservation belong to one query.

**Allocation.** Because a view is dropped before the next is asked for, a producer usually finds its last buffer free again. So each worker's operator keeps a
`Recycled<T>`: a second reference to the buffer that it last output, which it takes back by `Buffer::into_vec` if that is the only one left, and otherwise replaces.
That is Velox's rule. It needs no unsafe code, and a keeper that holds a buffer costs one allocation and nothing else. Scratch space, such as hashes and group numbers,
is simply a field. A [shelf inside the allocator](work-per-row.md) gained only a point. The difference here is that the same lines are written again, with no call and no zeroing, but
that is unproven, so A3 measures it on one operator first. Arrow's headers remain: blocks under 1 KiB are 58 to 75% of the count, and 1 to 3% of the bytes.
What is recycled is not reserved, so a buffer over `BATCH_BYTES` is never kept.

**The test mode.** Under `ledgerline.reencode`, each operator's output is gathered, checked and rebuilt as [before](vector-forms.md). If the reader takes views, its
columns are then deferred at random (`runtime/deferring.rs`): lists and ranges, shared and separate selections, NULLs in the source or in the selection, arrays and opaque sources,
and some already gathered. That comes after `settle`, so even one row is deferred. The scripts and the fuzzer already run in this mode. It does not chain one real
join's sources into the next, which only inputs of over 64 rows do with the mode off. Each new kind of source must be added to it.

## The steps

Gains are points of the mean processor time above. **They are estimates from the profile, and none has been measured.** Each step leaves every test passing, since an operator
that has not changed gets `Rows`. Steps 1 and 2 are built. The lanes A, B and C share no file, apart from their own arms in `runtime/{pipeline,run}.rs`.
One step waits for another lane: B2 can give views to buckets only after A1 has added `Writer::push_view`, and does the sender first.
With two people, one takes B, and the other C and then A.

| Step | What | Files | Deletes | Gain |
| --- | --- | --- | --- | ---: |
| 1 | The types, the test mode, filters, projections and probes | `model/src/view/`, `rowwise.rs`, `join/` | The copies in `assemble`, `verdicts` and filters | 1 |
| 2 | What the lanes share: ranges, `parts` and `downcast`, and `Recycled<T>` | `model/src/{view/,recycled.rs}` | | 0 |
| A1 | `Writer` and `Transform` get a `push_view`, which by default gathers. `Projection` works on views, and `PartitionTopN` judges before it gathers. Limit, UNION ALL and a bypassed motion pass views. | `operator.rs`, `stream.rs`, `rowset/projection.rs`, `partition_top_n.rs`, `limit.rs`, `aggregate/partial.rs` | `rowwise::select` for `Rows` | 0 to 1 |
| A2 | A build side is appended to its columns, not compacted and then joined. A grouping's new keys are written once. | `join/{build,table,columns}.rs`, `aggregate/{key_rows,distinct}.rs` | `Collecting::join`, `concatenate` | 2 |
| A3 | Scratch space and outputs are recycled, in groupings first (`distances_to_first` allocates 144 MB), then in probes and expressions | `aggregate/`, `join/{probe,keys}.rs`, `rowset/key.rs`, `expr/src/vector/` | | 3 |
| B1 | A page's buffers are written by `writev`, and unpacked strings point into the frame too | `packing/src/lib.rs`, `interconnect/src/link.rs`, `spill/` | The copies in `pack` and `Input` | 2 |
| B2 | `Narrower` takes views, and gathers and narrows in one pass. A source that is narrow already stays so. Pages are recycled. | `rowset/scatter.rs`, `packing/src/{narrow,pages}.rs`, `motion/{send,route}.rs`, `join/partitions.rs` | `Narrower::pass`, `keeps_widths` | 4 |
| B3 | `NarrowColumn` is a source. Receivers and partitions output views of runs, and identifiers stay 16 bytes until something reads them as text. | `motion/receive.rs`, `rowset/{partition_store,buckets}.rs`, `packing/src/identifiers.rs` | `into_batches`, most of `widen_runs` and `NarrowColumn::join`, `ProbeInput::Messages` in the end | 4 |
| C1 | Decoders write into recycled buffers, and nested encodings (runs, splits, frames) into the final one | `columnar/src/encoding/` | Their intermediate vectors | 3 |
| C2 | A block is a source, so a column that a join above drops is never decoded. A paged dictionary that may need the disk stays eager. | `columnar/src/scan/{current_block,cursor,output}.rs` | `scan/output.rs`, which `coalesce` repeats | 1 to 2 |
| Last | `Rows` remains only for keepers. `open` is `open_views` and a gather. | `runtime/pipeline.rs`, `rowset/piece.rs` | `Piece`, `outputs_views` | 0 |

B gains most, and is also what a wide cluster needs. Its 10 points assume that half of moving, and of its allocations, can go, which is the boldest of these guesses.
Measure each step alone, by both methods above, since bytes repeat on a busy machine and times do not.

## Wrong guesses

- The copies of filters and joins were expected to be most of the 21 to 23%. They are 2.6%, and 1.4% without `last_click`. Filters already run inside scans,
  run-time filters drop rows before the joins, and a join that keeps every row already passed its columns on. Step 1 is worth having for what can be built on it.
- String views were expected to be a large part. Copying strings is 2.8%. Decoding them and hashing them cost nearly four times that. A text key is hashed
  for a run-time filter, for its motion and for its table, so carrying one hash may be worth more than any view. That was not tried.

## What is built, and what comes next

**Views were left out.** A later profile, of whole decks with 16 clients, put the costs in page faults, purges and spills, which views do not touch, and steps 1 and 2 promise one point.
[A pool of pages](reusing-pages.md) took the place of `Recycled<T>`, and [the work on buckets](a-row-spills-once.md) tried other ways to write a stored row less often. Views have still not been reviewed or measured.

Steps 1 and 2 are built, and set aside: `git revert bae089abc` brings them back. Nothing but the test mode makes a range yet, and only tests use `parts`, `downcast` and `Recycled`.

`cargo test -p ledgerline-model -p ledgerline-executor` passes: 67 tests of `model`, 58 of `executor`, and 41 that run plans on several executors. Among them:

| Test | Shows |
| --- | --- |
| `model::view::tests` | 1,000 random sequences of steps give the rows that copying would, within the bound on bytes. Unread columns and dropped rows are never gathered. |
| `rowwise::tests` | A filter and a projection gather 1,000, 10 and 0 values of three columns. |
| `plans::views` | 60 random chains of joins, filters and projections agree with loops over rows: in memory, spilled, and with forms forced. |
| `plans::joins` | The two comparisons of every kind of join with nested loops now also run with forms forced. |

To see whether these bite, composing was made to forget the inner selection's NULLs. The first and the third then failed. The last failed only with forms forced.

**Not run:** any other crate's build or tests, and so no SQL script, fuzzer or real cluster; lint; a release build. No gain or loss has been measured. The executor's public interface is unchanged.

Before they stay:

1. Run lint, the SQL scripts with and without `REENCODE_SEED`, the fuzzer, and the tests of memory caps and huge rows. `settle` and `admit` decide when a gather is safe, and only a unit test covers them.
2. Run the tests of very deep plans. Each filter, projection and join now has one more stream around it, and so polling takes more stack.
3. Time short queries. A batch that enters a chain is turned into a view, each deferred column is a small allocation, and `Side::arrange_next` goes through a view and back for build rows.
4. Time `dozen_joins` and the star schema, whose long chains should gain most. Deferring has no switch. If one is wanted, a rule in `Run::open_views` can take the path that the test mode takes.

Only lane B would then be worth its code.
